# A mirror that does not fit never ends

Found by a later tester, a model.

**How it showed.** Four disks had room for the commit, and for the mirrored table, but not for both. All filled up, and copies were sent again and again. `job status` said "mirror running". The table read correctly.

**Cause.** `ReplicaRepairer` retried a failed copy without end, and kept no error. A drain whose copies found no room waited for ever in the same way.

**The fix.** The repairer keeps the last refusal by a disk until some copy succeeds, and [for how long all copies have been refused](busy-machines-wait-for-room.md). `job status` gives it as what the mirror waits for.
`job wait --mirrored` and `cluster drain` fail with it once that has lasted for 45 s of their wait, which outlasts the freeing of a table that was just removed. The leader keeps trying, so the mirror ends once there is room.

A merge or later night on such a table waited for its mirror for ever too, at "exchanging". It now fails with that error after 30 s.

**Not done.** Making room. Every run has keys of every range, so none can go until the last range is mirrored.

**Tests.** The cases `mirror-without-room-never-ends`, `night-on-unmirrored-base` and `drain-without-room-never-ends`.

**Cost.** `TableSummary` has a new field. The retries still use the links, with a rest of 6.4 s for each disk that refuses.
