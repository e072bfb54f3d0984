# The leader of 135 TB with 30 versions

    build/simulate_scale 32 4219 24576 busy archive

This runs the real leader on 32 simulated nodes with 24 GiB each: a first night, 30 merges of 0.3%, and three of a few keys. It takes about 26 minutes.
**The nodes' speeds are assumed, so the simulated seconds say only that the leader does not hold them up.** Its CPU and memory are measured, in one run on a busy machine.

| 93,170 ranges | Simulated seconds | The leader's CPU, seconds | Plan and manifest |
|---|---|---|---|
| First night; its mirror | 6,599; 698 | | |
| A night of 0.3% | 75 to 117 | 8 to 18 | 5.4 MB |
| A few keys | 21 to 30 | 5 to 7 | 7 to 19 KB |

With 30 versions the leader's peak was 3.0 GiB. It counts 4.1 GiB for them, against its limit of 6 GiB, so about 40 versions fit. No node was lost by mistake.

## What broke

| | Now |
|---|---|
| The rebalancer's plan took minutes, since each move made a pass over its node's files | At most 64 moves from a node in one plan, over a stripe of 100,000 files. None is made while the nodes are even |
| One turn judged the copies of all versions | They are spread over turns |
| A full leader refused even `merge --keep 2`, which would have freed it | It admits a job that keeps fewer versions |

## What is left

[Layers](small-merges.md) save nothing here, because a night of 0.3% changes every range. Each version then costs 100 MiB.
One entry in the index for all of a holder's deltas of a night would save much of that.

The leader's longest step grew with the versions, to 3 s during a night and 5.8 s between nights. Between nights it also used a quarter of a core.
The rebalancer now walks each chain of deltas once. Up to the ninth version the longest step between nights was then 2.8 s in place of 3.9, but the load varied, and the run was not repeated to its end.
