# `sort -o` opened a file with an ACL to its group

**Found by** independent testing of 0.6.0, by a model. A file of mode 0600 with one named user became `rw-` for its group.

**Cause.** With an ACL, the group bits of the mode are its mask. They were copied, and the ACL was not.

**Fix.** `copy_access` (`src/base/access.cpp`) copies owner, group, ACLs and mode, for `sort -o` and for exports that replace an empty folder. It also closes two other ways to gain access:
an ACL that the draft inherits from its folder, and a group that cannot be kept.

**Test.** `tests/cases/sort/sort_acl_widens_group.py`, and `tests/test_sort_files.py`.

**Cost.** Where there is no ACL and the group cannot be kept, the file is open to fewer people than before. ACLs of NFS version 4 are not copied.

**A tester's try at this fix.** The first fix took all rights from group and others if there was an ACL and the group could not be kept, which locked the owner out of their own file or folder. The ACL now names the old owner and group (`test_a_writer_whom_an_acl_lets_in_locks_nobody_out`).
