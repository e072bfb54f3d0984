# etcd could not restart on a disk without inodes

Found by a tester (a model).

**How it showed.** There was no leader, so `rm` could not make room.

**Cause.** The reserve held only blocks.

**Fix.** etcd's reserve also has 16 empty files. A keeper's has none, so one that must be filled or compact its log still waits for a free inode.

**Test.** `tests/cases/catalogue/no_inodes_no_etcd_after_restart.py`.

**Cost.** 16 inodes for each member.
