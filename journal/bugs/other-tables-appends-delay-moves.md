# Another table's appends delayed moves by ten minutes

Found by a model, which ran the fault harness's moves beside a steady appender.

**How it showed.** No copy moved to new nodes within 120 s, in 6 runs of 6.

**Cause.** Moves yield to jobs for ten minutes, and an append is a job.

**Fix.** They do not yield to appends, as mirrors never did. The table that takes the appends still [does not move](no-rebalance-under-appends.md).

**Test.** The case `other-tables-appends-delay-moves`. Three of those scenarios were run again, and passed.

**Cost.** Appends share the links with moves at once.
