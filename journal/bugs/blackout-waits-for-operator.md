# Three machines that lose one in a blackout, or four that lose two, wait for an operator

A documented limit, which a later tester, a model, showed on real processes. **It is open.** A second model checked the argument: all of it is forced, except for reads with two of four.

**How it showed.** `cat` exited 1, and named the missing nodes and the command. After `cluster recover` the table was whole.

**Three machines.** In one run the power fails at t, and B is destroyed. In another, C loses power at t, A and B confirm a takedown, A returns to a snapshot of its machine at t, and B is down. Writes must go on with one machine down, so the second run is legal.
A and C start with the same bytes in both. Whatever they answer in the first is stale in the second, where only one machine went back in time. Counters, clocks on disk and [the keepers' watch](snapshot-with-memory-undoes-a-write.md) do not help, since all of them stop at t in both.

**Four machines, writes.** Say D fails, C fails at t, and A and B confirm a write. A then returns to a snapshot of t, B is down, and A, C and D start. They have the bytes of a run in which D failed, and a blackout at t destroyed B.
Four machines promise to serve then, and would do so without the write. It makes no difference how long before t D failed, or what was recorded of that. To shrink to three keepers would only trade that promise for this one.

**Four machines, reads.** These are not forced to wait. Two keepers include one of every three, so if both have kept watch they know the last write, and no other can be confirmed without them. That needs the watch among four keepers, and a kind of leader
that writes nothing, whereas each now begins with a write. It was not built: the cluster promises to serve with one of four down, and refuses with the cause beyond that.

**Test.** The cases `blackout-waits-for-operator` and `four-machines-lose-two`, which are expected to fail.
