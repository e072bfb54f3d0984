# A backup from many elections after a rollback undid confirmed writes

**Found by** a tester (a model). All disks, with etcd's, were rolled back to a snapshot. After a power cut one
machine got a backup from 34 elections after that snapshot, and every commit and takedown since the rollback
was undone.

**Cause.** A keeper remembers 32 terms and takes any older one for its own, so etcd and three sound keepers
seemed to be ancestors of the copy. The check for this counted only keepers that had not restarted.

**Fix** (`out_of_reach_of` in `src/catalog/descent.cpp`). A copy that has forgotten the terms of etcd and of
every sound keeper counts as an emptied disk if those keepers are a write quorum. If they are fewer, the leader
waits and names both sides.

**Tests.** The case `many_elections_hide_abandoned_history`, which the tester saw fail, and
`Descent.ACopyThatIsTooFarAheadToCompareDoesNotOutweighEtcdAndSoundKeepers`. Neither was run again without the
fix.

**Cost.** No change of format or protocol. If etcd and a write quorum all went back 32 or more elections
unnoticed, a later backup of the same history no longer wins.

**Gaps.** The rule needs a record in etcd, and a keeper that knows it is a copy: a machine snapshot that looks
sound is told by [its sequence numbers](fork-within-a-term.md). `is_ours` in `keeper_feed.cpp` takes a
forgotten term for its own, which does no harm: a leader appends only to a stamp of its own term or the one
before, so such a keeper is sent the whole catalogue either way.
