# A machine that lost power cost a small job all of `--patience`

Noted by a model that tried to fix [the same wait for a dead node](dead-node-costs-all-patience.md).

**How it showed.** A follower went silent as 20 MB of random keys began their exchange. The job committed 52 s later, with `--patience 45s`.

**Cause.** The byte bound could not pay to redo the node's work, and a machine without power looks just like one that is cut off.

**Fix and cost.** Those of that bug: the job has no more under way than it can pay to do again.

**Test.** The case `power-loss-costs-all-patience`.
