# One disk of an abandoned history undid a restored cluster

**How it showed.** Found by a tester (a model), in four forms. After a restore, one machine returned from a later backup, or with the disk that it had when it was given up. Or all disks were rolled back to snapshots, and one got a later backup. Or a second cluster was made from snapshots, and one of its disks was mounted here. Each time confirmed tables vanished, and taken-down keys were served.

**Cause.** A restore or a clone forks the catalogue, yet a new leader took the highest stamp. The abandoned branch may have seen more gaps or elections. A block copy looks sound, so its fork had no gap at all.

**Fix.** `src/catalog/descent.cpp` replaces the check for clones.

- Each leader adds its term, with a random id, to the config, which keeps the last 32. A leader that finds etcd new always records a gap. So a fork shows in the terms or the gaps.
- If sound keepers have something that the newest one does not descend from, the two branches are weighed. etcd's wins. Without etcd, the one with more sound keepers wins, unless the other could write alone. If all keepers are copies, copies count.
- A branch that passed over the other by a gap made on these hosts still wins, as `cluster recover` needs. If etcd contradicts it, or nothing decides, the cluster waits and names both groups.
- A losing branch with the higher stamp counts as emptied disks, and is kept in `later-records/`.
- A running leader no longer takes a keeper of another branch for level because its stamp is the same.

A term that was never confirmed is no fork, so one history is still ordered by its stamps alone.

**Considered.** Raising a gap above the hosts' gap files misses a restore of whole machines. Ranking gaps by the clock lets a clone win. Votes alone would let given-up keepers outvote the one that is left.

**Left.** If all machines go back whole, with etcd and the cluster's folder, no gap is made. A disk of the abandoned branch that has seen over 32 more elections cannot be compared. It loses to a quorum that has not restarted since it was level, but wins after a full restart: it then looks like the one survivor of a single history. A snapshot of all machines with their memory forks within one term, which the terms do not show. [Sequence numbers now show both](fork-within-a-term.md), and [etcd counts for less](later-machine-snapshot-undoes-rollback.md).

**Tests.** The cases `later-backup-undoes-restored-cluster`, `given-up-disk-undoes-restored-cluster`, `snapshot-restore-undone-by-one-backup`, `rollback-with-etcd-undone-by-one-backup` and `snapshot-clone-overwrites-catalogue`; `src/catalog/descent_test.cpp`.

**Cost.** The config grows by up to about 500 bytes, in each keeper's answer to a probe. Answers to writes no longer carry it. The epoch jumps whenever etcd begins anew. An election is repeated if the newest keeper falls silent during it. Nothing was timed.
