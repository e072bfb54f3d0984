# A new leader called an earlier restart a crash

Found by a tester, a model, in release 0.8.0.

**How it showed.** A node restarted just before a job, and was heard only by the next leader, which named it as crashed.

**Cause.** An inherited job had no start on the new leader's clock.

**Fix.** That start follows from the time of submission, and [the node is dated by its process](starting-node-called-crashed.md). It rests on the two leaders' clocks, so a restart within their difference of the submission may be misjudged.

**Test.** `jobs/new_leader_calls_earlier_restart_crash`.

**Cost.** None.
