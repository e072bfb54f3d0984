# Lists of chunks can pass the byte bound

Found by a model that went through [the proof](byte-bound-proof.md). **It is open.** It follows from arithmetic, and nobody has made it show.

**What would happen.** The command that has a node sort a dataset names its chunks. That takes up to 10 bytes a chunk of 64 MB, and by the size of the fields about 20 for each load that the node has a chunk of.
A node's first three sorts are not paid from the job's budget, and the planner prices only the list of splits. If the keys are nearly all blank, D pays for none of it. The bound is passed with
over 300 GB of such lines a node. It could also be with 3,200 `--local` loads of them, if cuts make every node sort three times.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| Refuse such a job | Before the sort the leader knows only that D is at most the input's size. It would have to refuse large datasets of URLs too |
| Price the commands in the plan | Three sorts of 3,200 loads take all of the fixed allowance, so a job that now commits within the bound would fail with no fault |
| Pay for them from the budget | It has 32 KiB a node before there is a plan, so one reset would then stall the job |

**What would work.** Commands whose size does not grow with the dataset: a node would sort "the chunks that it holds, of these datasets, by this rule", and know a dataset's loads from when they were stored.

**The 28 KiB.** The small costs that the proof lists are still not reserved. An audit counts them once they are spent.

**No case.** The first trigger takes about a terabyte. The second takes thousands of loads, and cuts timed to the sorts.
