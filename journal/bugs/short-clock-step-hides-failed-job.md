# A short step of the clock hid a failed job

Found by a tester, a model, that tried an earlier fix of the same metric. **It is fixed.**

**How it showed.** The clock was set back by less than a table's last job had taken. The next job failed, and `table_last_job_failed` stayed 0.

**Cause.** The last job was the one with the latest time of its end. The earlier fix saw a step only if the times of submission were out of order too.

**Fix.** A table's jobs run in turn, so the order of the queue decides, with no clock. Times are compared only for a job that was cancelled or never left its upload, which can end out of turn.

**Test.** The case `short-clock-step-hides-failed-job`, which failed before. **Cost.** None.
