# `sort -o` by a container's `nobody` takes the group's rights

Found by a tester, a model, that tried [an earlier fix](sort-in-container-with-foreign-group.md), which caused it. Rights were only ever taken away.

**How it showed.** In a user namespace, the account 65534 sorts its own file in place, and mode 640 becomes 600.

**Cause.** `stat` gives 65534 for every id outside the namespace, so `copy_access` takes that id for a stranger's, even where it is the process's own.

**The owner is now known.** It is no stranger if `O_NOATIME` is allowed, which the kernel grants only to the owner, and to root over an owner inside its namespace.

**A fix for the group was undone.** It counted the group as kept if the draft was born with one that shows as 65534 too. The next tester gave a file of one outside group to another that way, with its mode unchanged
(the case `sort-in-container-swaps-groups`, which holds again). Giving access is worse than taking it.

**Fix.** A child process enters a new user namespace that maps only its own group, to 0. There the file shows group 0 if it has that group, and 65534 if it has a stranger's. Nothing is changed by asking.
This is done only if the file's group and the process's both show as the overflow id. Where a container forbids new namespaces, the group still loses its rights, which is the safe side.

**Not chosen.** Setting the file's set-group-id bit would tell too, but changes a file that may be the input.

**Tests.** The cases `sort-as-nobody-drops-group` and `sort-in-container-swaps-groups`, the latter also with `nogroup`.

**Cost.** Two forks for such a file.
