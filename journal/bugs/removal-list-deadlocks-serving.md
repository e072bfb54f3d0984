# A merge with removals beside another table's night stopped the cluster

**Found by** independent testing of 0.6.0, by a model.

**How it showed.** With no fault, one table had a rewritten night while another got a merge with a long `--remove` list. Both stood still past
`--patience`, later jobs hung at "sorting 0%", and cancelling freed nothing.

**Cause.** A slice of a merge's base is served less the job's removals, so a serving thread may be the first on its node to need the list. To sort it,
it waited for all of the sort's memory, and so for every loan of it. The night's updates keep their loans while they wait for slices, which those
same threads serve. The order of waits was only a comment, and loans were not in it.

**Fix.**

- A list never waits for a sort or a loan. It takes the sort's memory if that is free, and otherwise the room beside it, which training already used.
  The two now take turns there.
- `base/wait_order.h` ranks loans, pools and locks. Each place that may wait asserts that its thread holds only earlier ranks, so a wrong order
  aborts in any test that reaches it, with no race needed.
- The waits for the sort's memory, a job's lists and the turn for long keys can be called off, and end with their job.

**Not chosen.** Serving such slices on other threads leaves a cycle: an owner asks a late origin for nothing else, whichever job it is for.

**Tests.** The case `nights/removal-list-deadlocks-serving`, `node/sort_memory_test.cpp`, and `unlike_jobs_*` in the fault harness.

**Cost.** A list that finds the sort's memory in use is sorted in an eighth of the node's, so in more runs. This was not timed.
