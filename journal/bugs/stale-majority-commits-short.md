# A stale majority confirms stale input

Found by reading, as what [the votes on a listing](two-stale-machines-confirm-each-other.md) leave. **It is open.** No fix covers every case while a job must outlast one faulty machine.

**How it showed.** Two machines of three lacked the newest file. The job took the third for the faulty one, and committed without that file.

**Proof.** Take three machines. In the first world the store has `a` and `b`, and n0 and n1 see only `a`. In the second the store has only `a`, and n2 alone sees `b` too, since its mount is absent
and a program has written both under the mount point. Every call to a file system can give the same answer in both worlds, times included. In the second, one machine is at fault, so the job must commit `a`.
It therefore does so in the first. The same holds if n2's mount hangs in both worlds, and for S3 with a cache in place of the mount.

**Rejected.** To let the view with the newest file win, or to fail on any dissent. Either lets one faulty machine spoil or fail each job.

**Not tried.** A tester, a model, points out that on files the sound machine sees a newer time on the folder, so the job could fail in place of committing short.
The proof does not rule that out. It shows only that such a rule would also fail some jobs where one machine alone is at fault.

**What a user can do.** `--shared-list` names the files, so a stale majority fails the job, provided that the list has a new name each night.

**Test.** The case `stale-majority-commits-short`, expected to fail.
