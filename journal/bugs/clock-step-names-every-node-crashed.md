# A step of the clock named every node as crashed, and so did starting late

The step was found by independent testing of 0.6.0, by a model. The late node was a known issue, from [a run on 400 machines](../three-nights.md).

**How it showed.** The clocks stepped forward while a job was queued. `crashed` and `unknown` named all nodes, which lifted the byte bound. A node that first came up after the submission was named too.

**Cause.** The leader compared each node's uptime with the job's age by the wall clock.

**The fix.** A job's record holds each node's incarnation at submission, until the job ends. A node has restarted if it is heard with another. One that the leader had never heard counts from its first. No clock takes part. A job that an earlier release left open counts all nodes as restarted, which they have.

**Tests.** The cases `clock-step-crashed` and `late-node-crashed`.

**Cost.** Eight bytes a node in the record of an open job. It brought two bugs: [a late node's crash was missed](late-node-crash-not-named.md), and [an earlier restart was named](restart-before-job-called-crash.md).
