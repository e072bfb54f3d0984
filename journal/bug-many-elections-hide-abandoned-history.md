# A backup from many elections after a rollback undid confirmed writes

**Found by** a tester (a model). All disks, with etcd's, were rolled back to a snapshot. After a power cut one
machine got a backup from 34 elections after that snapshot, and every commit and takedown since the rollback
was undone.

**Cause.** A keeper remembers 32 terms and takes any older one for its own, so etcd and three sound keepers
seemed to be ancestors of the copy. The check for this counted only keepers that had not restarted.

**Open. Tried:** in `discount_other_histories`, a copy that has forgotten the terms of etcd and of every sound
keeper counts as an emptied disk if those keepers are a write quorum; if they are fewer, the leader waits and
names both sides. The unit tests passed, but not all restore cases had passed in the time left, so it is not in.
`is_ours` in `keeper_feed.cpp` has the same blind spot.

**Test.** The case `many-elections-hide-abandoned-history`, which the tester saw fail.
