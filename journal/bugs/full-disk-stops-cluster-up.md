# A full disk stops `cluster up`

Found by a tester, a model.

**How it showed.** `cluster up` failed on a pid file, with a clear error (3 of 3).

**Cause.** `Process::save` needs a new block and draws on no reserve, and `down` has deleted the old pid files.

**Fix.** A pid file is renamed instead of deleted, and the next start writes over it in place. If the write still fails, the new process is ended, since `down` could not find it.

**A second cause.** The case still failed in 5 of 150 runs. A starting etcd cuts its log short and allocates it again, and exits if another process has taken a block meanwhile. A member's reserve covers that, but was first taken four seconds after its first start, and the case stops the cluster sooner. Taking all of it as soon as the member serves gave 0 of 200, but left three members on a disk of 500 MB no room for a job. So 4 MiB are taken then: 0 of 120. The rest filled that disk four seconds later, so it is taken only while 64 MiB stay free (`rm_works_on_full_disks_once_etcd_has_its_reserve`).

**Later.** The first start after 0.6.0 has no spare files: see [full-disk-stops-first-up](full-disk-stops-first-up.md).

**Test.** The case `full-disk-stops-cluster-up`, which failed before.

**Cost.** `run/` keeps a small `.old` file for each stopped process.
