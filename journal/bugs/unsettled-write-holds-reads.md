# Reads wait after a leader dies in the middle of a change

The author of [read leases](../read-leases.md#with-no-leader), a model, noted it. **It is open.**

**How it shows.** A takedown waits for a paused node's lease, the leader is killed, and etcd has no quorum. `cat` then took 13.6 s, and 0.0 s if the takedown had ended first. With etcd, the next election ends the wait sooner. That is the likely cause of the stalls of 3 to 5.6 s that were recorded when a leader was lost under steady writes.

**Cause.** The keepers have the write, but the leader has not told them that it is settled. They vouch for it only after a lease and 8 s.

**Why no fix is possible.** Take two histories in which the keepers have the write and then hear nothing more of the leader. In the first, the leader confirms the write to its client and dies. In the second, it is only cut off from the keepers, still waits for a lease, and goes on showing the old state to readers on its side. A keeper sees the same in both. To show the old state is stale in the first. To show the new one lets a later read go back behind it in the second. So a keeper must wait until that leader has stopped showing the old state.

The length of the wait is a choice, and no part of this proof. The leader shows the old state for that long so that reads go on while a write waits for a lease, and for a keeper's watch of 4 s. A shorter time would stall all reads whenever a machine of three stops during a write, which takes one fault in place of several.

**The gap in that proof.** Another model found that it shows a need to wait for a lease, of 2 s, while the case fails only beyond 4 s. The other 8 s come from the leader's choice to go on showing the old state, and no promise forbids its reads to wait instead. The fix left to try is to shorten that time, and to measure what it costs reads when one machine of three stops.

**Why it was not shortened.** A third model read the code for that, and built nothing. The 8 s also outlast a keeper's watch of 4 s, which a write waits for if only a bare majority has it. Keepers that vouched sooner would show a write that one snapshot could still undo. So the constant alone cannot go below what the case allows.

A fix would need two more rules. Keepers would vouch early only for a write that is known widely. And the leader would renew its right to show the old state with each call to a quorum, which a keeper that has vouched must refuse, even after a restart or a change of keepers. A mistake in either gives stale reads, where this bug only makes them wait.

**Test.** The case `unsettled-write-holds-reads`, marked, and an expected failure in `read_lease_test.cpp`.
