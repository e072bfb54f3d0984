# Full disks stop etcd, and with it `rm` and reads

Admitted by earlier releases, and shown by independent testing of 0.6.0, by a model.

**How it showed.** With all disks full, etcd exited at its next snapshot, and again at each start. There was no leader, so `rm` could not free space, and reads failed.

**Cause.** Space was claimed only ahead of etcd's database. A snapshot is a new file, and so is each 64 MB of its log.

**The fix.** Each member holds a `reserve` file of 81 MB, or a sixteenth of a small disk. When etcd exits for lack of space, the member gives up half a megabyte, and what etcd's next log file lacks, and starts it again.
The step doubles while that repeats. It is not given up ahead of need, because whatever filled the disk would take it. The reserve grows back as space appears.

**Failed attempts.** The first went by etcd's words for a full disk. But the entry that ends a log file lengthens it, and is torn on a full disk. etcd then copies the whole file before it cuts that off, and
fails without saying why. The second freed the next log file for that copy. But etcd allocates that file again at each start, as far as it can, which swallowed every step of the reserve. Now that last entry has space
allocated ahead, the copy is deleted once etcd serves, and the next file is paid for whole.

**Tests.** The cases `full-disks-stop-rm`, across a snapshot, and `full-disks-across-etcd-logs`.

**Cost.** 85 MB on three machines, and a restart of etcd at each snapshot on a full disk. A disk under 1.3 GB has no room for a log file in its reserve. A writer that takes all free space at once can still win the race for it.
