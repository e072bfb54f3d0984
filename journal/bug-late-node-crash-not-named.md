# A node that joined a job late, and crashed, is not named

Found by a later tester, a model, in the fix that tells restarts without clocks. **It is open.**

**How it showed.** A node started 2 s after the job. In mid-exchange it was killed and restarted, while the leader was paused. `crashed` was empty. 0.6.0 named it.

**Likely cause.** `JobRun::go_on` notes a late node's incarnation only in memory, so the next leader takes its second for its first.

**Test.** The case `late-node-crash-not-named`, which is expected to fail, and can miss.
