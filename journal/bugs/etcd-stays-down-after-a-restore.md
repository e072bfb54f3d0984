# etcd stays down after a restore

Found by independent testing of 0.6.0, by a model. The third form had been guessed in [going-back-in-time.md](../going-back-in-time.md#etcd).

## How it showed

1. After a whole restore in which one machine's backup was later, its etcd member never served. The next failure stopped all reads.
2. After a restore of a backup from before `cluster replace`, the members had different member lists, and never formed a quorum.
3. After one machine had gone back to a snapshot, a power cut left all members running and none serving.

## Cause

Each way out was for one known state, and needed a serving peer or a disk that had served here. A restored copy was never audited, and nothing ended by time.

## The fix

Every running member is audited, whatever its disk. And one rule covers all states (`src/cluster/etcd/etcd_outage.h`): if most members have run for 30 s, none has served, and the keepers have a quorum, each member
sets its files aside as `member.old`, and they found a new etcd, which the next leader fills. A member whose etcd reports damage needs only the keepers' quorum. If one member is down, the other two
found it after 10 s more, so an empty disk beside a dead machine needs no operator either.

This is safe because a leader never trusts etcd to have the last write. It asks the keepers, and they fence earlier leaders. The keepers' quorum is a condition only so that the last copy is never set aside.

Rejected, by argument: a new `--initial-cluster-token` for each founding. It would keep an old member from disturbing the new etcd, but members that cannot talk through etcd must then agree on it, and each disagreement is another
outage. An old member that returns is handled like one from a snapshot.

At first one member of the third case stayed down: its 256 MB disk had no room for a new log beside the old one. The empty file that etcd allocates ahead is now deleted as the rest is set aside.

## Tests

The cases `restored-etcd-member-stuck`, `restore-after-replace-wedge` and `etcd-wedged-after-snapshot`, and `test_two_members_begin_again_while_the_third_is_down` in `tests/test_cluster_rescue.py`.

## Cost

Two members that run but cannot reach each other, or whose disks hang, for 30 s, now start over where they would have resumed. Each member makes one more read of etcd every four seconds.
A third member that returns after the two have begun again can stop etcd until it steps aside. See [old-etcd-member-stops-the-cluster-for-a-minute.md](old-etcd-member-stops-the-cluster-for-a-minute.md).
