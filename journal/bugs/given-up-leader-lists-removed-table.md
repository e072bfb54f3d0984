# A leader that had been given up listed a removed table

A tester, a model, saw it in 2 runs of 13.

**How it showed.** Half of six machines were cut off, with the leader and two of etcd's three members. `cluster recover --accept-loss` and an `rm` on the other half took 8.4 s. A client beside the old leader was still shown the table after that.

**Cause.** Only etcd's lease kept two leaders apart, and `recover` had started another etcd. The old leader went on until it had missed its keepers for 10 s.

**Fix.** That time is now a lease. A leader answers only within 10 s of calls that a write quorum of the keepers has answered. Each keeper tells a candidate when it last answered a leader, and the first leader of a new etcd gives up its election until 10 s have passed. A keeper that has restarted counts from its start, unless all keepers are there, as after a restore.

Two other ways were rejected by argument. A wait in the command would not cover other clients' writes, nor `cluster replace`. Making the leader hold a read lease of 2 s would stop it whenever its keepers are slow.

If the machines that were given up are a write quorum by themselves and still run, no keeper that is left can know when they stop.

**Test.** The case `given-up-leader-lists-removed-table`. Before the fix it showed only if `recover` was quick, in one run of two. `read_lease_test.cpp` has the keeper's part.

**Cost.** With a new etcd, the cluster serves no sooner than 10 s after its last leader was heard, or after its keepers started if one is missing. Two fields in the answer to a fence.
