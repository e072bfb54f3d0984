# Links that slow down under copies cost etcd its quorum

Seen in a run of all cases. **It is open.** Nothing is lost.

**How it showed.** `freed-disks-still-called-full` slows all links from gigabits to 1 Mbit/s during a drain. Once, at a load of 160, the leader's lease ran out 10 s later, and no member had a quorum for the next 30 s. The drain then failed. Six more runs held.

**Cause,** by reading. `SendWindow` still has the size that it learnt on the fast link, so the first writes put far more into the sockets than the slow link delivers in half a second. They cannot be taken back, and etcd's messages wait and are dropped behind them.

**Not tried.** A window that shrinks while idle would make every job start slowly, and would not help a link that slows in mid-copy. Closing the connections of a window that proves far too large would.

**Test.** `slowed-links-cost-etcd-its-quorum` takes the same steps, is marked as one that can miss, and shows only this failure. At first the older case had that mark, which also excused the bug that it was [written for](disks-called-full-by-past-refusals.md). It has none now, and is set up anew only if the drain fails for lack of a quorum and names no full disk.
