# `sort -o` by a container's `nobody` took the group's rights

Found by a tester, a model, that tried [an earlier fix](bug-sort-in-container-with-foreign-group.md), which caused it. **It is fixed.**

**How it showed.** In a user namespace, the account 65534 sorted its own file in place, and mode 640 became 600.

**Cause.** `stat` gives 65534 for every id outside the namespace, so `copy_access` took that id for a stranger's, even where it was the process's own.

**Fix.** The owner is no stranger if `O_NOATIME` is allowed, which the kernel grants only to the owner, and to root over an owner inside its namespace. If the owner is kept and the draft was born with a group that shows as 65534 too,
the group counts as kept.

**What cannot be had.** No call that leaves the file unchanged tells its owner whether that group is the own one. So if somebody outside gave `nobody`'s file another group, in a folder without the set-group-id bit, the container's `nogroup`
gets that group's rights. Setting the file's set-group-id bit would tell, but changes a file that may be the input, and a kill would leave it set.

**Test.** The case `sort-as-nobody-drops-group`, which failed before. **Cost.** One more `open` for such a file.
