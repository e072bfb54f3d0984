# A node that joined a job late, and crashed, is not named

Found by a later tester, a model, in the fix that tells restarts without clocks.

**How it showed.** A node started 2 s after the job. In mid-exchange it was killed and restarted, while the leader was paused. `crashed` was empty. 0.6.0 named it.

**Cause.** `JobRun::go_on` notes a late node's incarnation only in memory, so the next leader takes its second for its first.

**Fix.** The job's record is written again when a late node's life is first noted. The write is paid for from the byte bound, and waits if that cannot pay.

**Test.** The case `late-node-crash-not-named`.

**Cost.** A write to the catalogue each time that late nodes join a running job.
