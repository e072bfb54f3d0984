# A job never ends if a node does not know its leader

Found by the project's own run of the cases. **It is open.**

**How it showed.** n0 could not store the cluster file that added n4, and n4 came to lead. A `--local` job with `--patience 20s` had not ended after two minutes. The leader logged "n0: the job's plan is gone".

**Likely cause.** n0 cannot fetch the plan from a node that its file lacks, and that failure [no longer counts against it](bug-leader-lost-as-plan-spreads.md). No fix has been tried.

**Test.** The case `stale-leader-drops-added-node`, which is expected to fail and can miss. It had taken a job that does not commit for a broken run, and now reports it.
The mark also hides a return of [the bug that it was written for](bug-stale-leader-leaves-out-node.md).
