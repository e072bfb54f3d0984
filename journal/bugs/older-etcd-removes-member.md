# A member was removed for an etcd that was too old to join

**Found by** a model that compared the code with etcd's source.

**Cause.** To join, a member removes its predecessor, adds itself, and only then starts etcd. An etcd of 3.4 refuses to join members that have agreed on 3.5
(`isCompatibleWithCluster`). So `cluster replace` onto such a machine swapped a sound member for one that could never start.

**Fix.** `EtcdSetup::rejoin`, the one place that swaps members, first asks a peer for the cluster's version. If its own is lower, it changes neither the list nor its disk, logs which etcd to install, and tries again.

**What is left.** If the only member of 3.4 is removed, the others may agree on 3.5 before its successor is added. That machine then needs 3.5 too, and its log says so.
Adding before removing would close the gap, but with the predecessor down it leaves two of four members, and no quorum.

**Test.** `tests/test_etcd_answers.py`, for a lost disk and for `cluster replace`. A proxy gives the newer version: no real etcd of 3.5 was run.
A test there that is expected to fail shows what is left: with newer peers, the old member is still removed first. It does not show etcd's move.
