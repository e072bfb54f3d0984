# `sort -o` by a container's `nobody` takes the group's rights

Found by a tester, a model, that tried [an earlier fix](sort-in-container-with-foreign-group.md), which caused it. **It is open.** Rights are only ever taken away.

**How it shows.** In a user namespace, the account 65534 sorts its own file in place, and mode 640 becomes 600.

**Cause.** `stat` gives 65534 for every id outside the namespace, so `copy_access` takes that id for a stranger's, even where it is the process's own.

**The owner is now known.** It is no stranger if `O_NOATIME` is allowed, which the kernel grants only to the owner, and to root over an owner inside its namespace.

**A fix for the group was undone.** It counted the group as kept if the draft was born with one that shows as 65534 too. The next tester gave a file of one outside group to another that way, with its mode unchanged
(the case `sort-in-container-swaps-groups`, which holds again). Giving access is worse than taking it.

**Why it stays.** We know no call that leaves the file unchanged and tells its owner whether that group is the own one. Setting the file's set-group-id bit would tell, but changes a file that may be the input, and a kill would leave it set.

**Test.** The case `sort-as-nobody-drops-group`, marked.
