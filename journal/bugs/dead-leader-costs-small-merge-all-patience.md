# A dead leader with the only source cost a job all of its patience

Found by a tester, a model.

**How it showed.** The leader's machine died after it had sorted a small upload's one chunk. The job waited all of `--patience`, with 0.2% of its bound used (3 of 3).

**Cause.** The budget pays for no restart until it has prices, and a new leader took those only from sources that it could see.

**Fix.** With no source in sight, it prices the job by the stored plan's estimate.

**Test.** The case `dead-leader-costs-small-merge-all-patience`.
