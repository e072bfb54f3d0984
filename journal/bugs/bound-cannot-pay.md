# A job waits if the bound cannot pay to do without a node

Known from the design. **It is open.**

**How it showed.** A job on keys whose heads cost nearly all that they earn waited for a silent node, although others could read its input.

**Cause.** The work that the silent node has taken with it must be done again, and the byte bound holds for every run in which no node has crashed.

**Why no fix is possible.** Take two runs that are alike until a node falls silent, after heads have used most of the bound. In one it has died, and in the other it is cut off and returns a moment before `--patience` ends. No other process can tell
them apart until then. Doing the work again passes the bound in the second run, which has no crash. Waiting costs only time in the first, so the job waits. Jobs [keep room for one loss](dead-node-costs-all-patience.md) where the keys allow.

That covers only jobs whose bound really is spent. A job goes by the bound that it has proven so far, and may wait needlessly: see [one-late-refusal-fails-merge](one-late-refusal-fails-merge.md).

**The gap in that proof.** Another model found that it starts from a bound that is already spent, which is the job's own choice. The case has one fault, and a job is promised to keep enough of the bound to lose one node; nothing shows that no schedule could. The fix left to try is to open few ranges at first on all keys, as jobs with short prefixes do, or else to prove that even one range at a time cannot pay.

**Tried and undone.** `JobBudget::may_risk_another` was applied to all keys, not only to short prefixes. The case then held, in its one run with each of two first windows, and its jobs sent about 8.5 MB of a bound of 16.4. So a fix exists for these keys.
But with the wider window, the only one that was simulated, a job in `KeysThatLeaveNothingOverCostNeitherTheJobNorTheBound/3` failed for the bound, which is worse than waiting. The cause of that was not found. `firewall-is-no-crash` and `AStragglerThatTheBudgetCannotReplaceIsWaitedFor` would also need another job that has to wait.

**Test.** The case `bound-cannot-pay`, which is expected to fail. It misses if every job can pay.
