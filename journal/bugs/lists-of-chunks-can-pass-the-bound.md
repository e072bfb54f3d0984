# Lists of chunks could pass the byte bound

Found by a model that went through [the proof](../byte-bound-proof.md), by arithmetic.

**How it showed.** The command that has a node sort a dataset names its chunks, and the source's metadata names them twice more. If the keys are nearly all blank, D pays for none of that.
A node's first three sorts were not paid from the job's budget. So terabytes of such lines passed the bound, as could 3,200 `--local` loads of them if cuts made every node sort three times.

**Cause.** Each chunk went to whichever of its two holders had less to sort. That scatters a node's chunks, so each is named by itself.

**Fix.** A chunk of mostly blank lines goes to the node that was first sent it. Those have consecutive ids, so one load takes a few bytes a node, whatever its size.
Such chunks that must go to another node, and each load that has any, are priced. Half of the nodes' allowances is free for that, and the budget pays for more. A job that cannot pay for a sort says so, and fails after `--patience`. It used to wait with no end.

**Not chosen.** Pricing every chunk would refuse large datasets of URLs too, since before the sort the leader knows next to nothing of D. A rule by which a node finds its own chunks would need it to know who holds the other copies.

**Tests.** `BlankLines` in `tests/simulation/recovery_test.cpp`, with 0.6 and 2.5 TB a node. Real processes would take hours to load that.

**Cost.** Blank chunks are not balanced between their holders. A job fails if over about 13,000 of them a node, or 850 GB, have moved since they were loaded. Loading them again cures that.

**The 28 KiB.** The small costs that the proof lists are still not reserved. An audit counts them once they are spent.
