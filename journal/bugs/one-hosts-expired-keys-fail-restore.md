# One machine's expired keys failed every restore

A tester, a model, found it.

**How it showed.** One of four machines got `ExpiredToken` from S3, and each restore failed.

**Cause.** The refusal counted as bad input, which ends a job at once.

**Fix.** In a restore it counts as that machine's failure, and the range goes to another. Six failures of one range still end the job.

**Test.** The case `one-hosts-expired-keys-fail-restore`.

**Cost.** A refusal on all machines takes six tries to report.
