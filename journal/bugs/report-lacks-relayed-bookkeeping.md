# A report lacked the second hop of relayed bookkeeping

Found by a model, since the fault case `audit_cut_third_leader` failed in about four runs of six.

**How it showed.** With the leader cut off from a third of the nodes, the nodes' meters had 6 to 54 KB more of `sort` than the report, in seven runs. With a follower cut off, they had none more.

**Cause.** No count can hold the bytes of counting and of storing the report, so the leader enters those from its own meter. That sees only the first hop of a relayed call.
Relays also took turns, so that a report's closing could not foresee who would carry it.

**A wrong guess.** That upkeep had outgrown the test's allowance, since relayed heartbeats cross twice. The test is unchanged.

**Fix.** A relay's answer to bookkeeping says what the second hop has cost, and the leader enters that for those two nodes. Bookkeeping keeps to one relay. In four runs, the meters were then 0 to 254 bytes ahead. That rest is not explained; the meters' totals also keep what was written to a dead link and never left.

**Tests.** `audit_cut_third_leader`, and `BookkeepingKeepsToOneRelayAndItsCallerMetersTheSecondHop` in `relays_test.cpp`.

**Cost.** Two numbers in such an answer, in protocol 9, and lines of a new kind in a closing. Not timed.
