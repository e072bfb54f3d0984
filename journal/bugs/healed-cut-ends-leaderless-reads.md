# A short cut ended all reads until etcd returned

Found by a tester, a model.

**How it showed.** On three machines with no etcd, look-ups got 503 long after a cut of 5 s had healed.

**Cause.** A keeper whose watch had broken gave no leases until a leader had found it up to date again.

**Fix.** It also counts again once it has heard from all the other keepers, and none has a later write. Each confirmed write is on one of those, even if this one has gone back in time. A leader must still have verified its process once. Four of five would do by that argument, but they might be the four that `recover` gave up.

**Test.** The case `healed-cut-ends-leaderless-reads`, and `LeaseGrants.CountAgainAfterABreakOnlyIfNoKeeperHasALaterWrite`.

**Cost.** None. With a keeper down as well, reads still wait for an election.
