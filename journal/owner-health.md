# One measure of an owner, and one rule for races

[one-fault.md](one-fault.md) has what changed since.

Several mechanisms made up for slow nodes, and a race had six conditions. Each was timed, to see which could go.

## The last ranges

The simulation gave every range the same time whatever else its node did, so it could not show a tail. A model was added in which a node's ranges share
its speed. Origins are never the limit in it, and a race costs the others nothing, so it flatters racing. `tests/simulation/tail_test.cpp` keeps it for 64 nodes. The figures here are from an
earlier form, with ranges 15% off their weights, and are the exchange's time over the ideal, as means of 2 to 10 seeds.

*Uneven* is 35% of the nodes at a half to full speed and 5% at a quarter to a half. *Late* has one node in 200, or one, drop to a tenth in the second half.

| 1,000 nodes, 7.5 ranges each | Equal | Uneven | Late | Races, if uneven |
|---|---|---|---|---|
| Before | 1.09 | 1.20 | 1.19 | 372 |
| A due time for each node, and a race once it is well overdue | 1.08 | 1.56 | 1.68 | 77 |
| Time left from the pace so far; any node with a free slot races what it could do 1.5 times sooner | 1.07 | 1.13 | 1.15 | 746 |
| The same, also before the queue is empty | 1.07 | 1.14 | 1.16 | 828 |
| Only idle nodes race, and only the range that would end last | 1.08 | 1.16 | 1.18 | 604 |
| The same, without a share of what is left for each node | 1.08 | 1.14 | 1.18 | 678 |
| **The same, with slots in proportion to pace** | 1.08 | 1.15 | 1.18 | 640 |
| Slots by weight, so that a node with large ranges gets no small ones | 1.07 | 1.17 | 1.11 | 208 |

| Before, and the bold row | Equal | Uneven | Late |
|---|---|---|---|
| 1,000 nodes whose ranges advance in step | 1.07, 1.08 | 1.22, 1.19 | 1.21, 1.14 |
| 32 nodes, 6 ranges each | 1.08, 1.07 | 1.16, 1.13 | 1.22, 1.15 |
| 16 nodes, 9 ranges each | 1.04, 1.03 | 1.09, 1.09 | 1.15, 1.13 |

The gain is small, and it costs up to 2% more work in races that lose. Slots by pace save races in long jobs: 2 in place of 18 on 16 uneven nodes. The third row was worse with
ranges in step, and slots by weight made 1,255 races among equal nodes there. What remains is the size of a range: the largest takes a sixth of such a job.

So `NodeHealth` keeps one pace for each node, with open ranges counted as half done. A node is expected to need its open work at that pace, or as long again as it has
stalled. The range that would end last is raced while an idle node would finish it a second sooner. The code is no shorter than before, but has fewer cases, and also names laggards.

### A slow owner has more than half to do

`TheLastRangesDoNotSitOnSlowOwners` failed after an unrelated change to listing. Half a range at half speed takes as long as a race, so the last ranges of such owners were raced only once they had stalled.
But they were far from half done. These are tails in largest ranges, over 20 seeds:

| Time left | Uneven: mean, worst | Races if uneven | Races if equal |
|---|---|---|---|
| Half of the open work, as before | 1.60, 2.07 | 42 | 3 |
| Two thirds | 1.55, 1.73 | 46 | 25 |
| Three quarters | 1.55, 1.65 | 46 | 27 |
| All, less the time since the last range ended | 1.57, 1.77 | 45 | 26 |
| **All, less half of what it takes a usual node** | 1.54, 1.66 | 45 | 5 |

The last rule was undone once. With it, `AStragglerThatTheBudgetCannotReplaceIsWaitedFor` failed: the slow origin was replaced when two ranges were left, as the budget could pay by then.
Applying the rule only to owners that have finished a range did not help. The fault was in the replacing, which repeats a node's whole sort to spare it two slices.
It now waits while the last few ranges keep ending.

## What stayed, and what went

On 16 nodes at 5 Mbit/s, single runs in pairs, on a heavily loaded machine.

| Mechanism | With, without | Verdict |
|---|---|---|
| Gathering keys while the only copy of some input is away for a minute | 125 and 143 s, 131 and 144 s | **Removed**, with 400 lines. Since [the bound has no escape](no-escape.md) it moved 19 MB of 490, not 423 |
| Recovery files for a node that is silent but not yet lost | From pause to commit 16.8, 23.4 and 23.5 s, 19.5, 23.6 and 24.5 s | Kept. The links carry keys for 2 s in which they would idle |
| The limit on what a node receives (20 Mbit/s, uneven links) | 19.3 and 20.2 s, 19.8 and 19.9 s | Kept. It is there for even disks, and costs no time |
| Doing without a slow origin after 1.2 s, not 3 | From fault to commit 10.7 and 13.0 s, against 12.6 and 15.3 s | Not taken: every pause of two seconds would then redo all open ranges |
| No ranges for an origin with a long queue or a late sort | Not timed: it needs cores of unequal speed | Kept, in `NodeHealth` |
| Racing a late sort | Not timed | Kept |

The simulation found that a tight job could do without a silent straggler, lose it a moment later, and then be unable to pay for its ranges. They are now in the price.

## Naming the cause

A node that ran 10 ms in every 500 was named in `stragglers` after 3.5 s in the exchange, and 4.0 s into the sort (`seldom-runs`, `seldom-runs-from-start`).
A link's capacity is not known, so `limited_by` says links when bytes move and neither cores nor disks are full. The verdict `disks` has only a unit test.

## What one fault costs now

    python3 -m bench.fault_timing --input DIR --moment 0.9 none kill pause cut slow kill-leader

16 nodes at 5 Mbit/s, with 2 GB of `urls` or 2.6 GB of `cdx`. Each figure is one run over the fault-free run of its batch. The machine's load was 170 to 450 on 32 cores, which
slows the sorts that a fault calls for, and in some runs of `urls` cut the plan from 692 ranges to under 200. Read them to within 0.05 at best.

| Fault at | `urls`, 90% | `urls`, 50% | `cdx`, 90% | `cdx`, 50% |
|---|---|---|---|---|
| None, seconds | 70.0 to 76.7 | 76.6, 78.1 | 58.1 to 61.6 | 57.5, 58.1 |
| Killed | 1.13, 1.17, 1.17 | 1.16 | 1.18, 1.24 | 1.27 |
| Paused | 1.21 | 1.16 | 1.26 | 1.33 |
| Cut off | 1.27 | 1.18 | 1.22 | |
| Slowed tenfold | 1.11 | 1.11 | 1.15 | 1.26 |
| The leader killed | 1.19 | 1.24 | 1.32, 1.32 | 1.25 |
| The leader paused | 1.19, 1.24 | 1.13 | 1.39 | 1.23 |
| The leader cut off | 1.31 | | | |
| The leader slowed | 1.31 | 1.16 | 1.37 | 1.29 |

At a load of 55, `cdx` with a fault at 90% gave 1.17 killed and 1.15 slowed. **The aim of 1.15 is met only for a slowed follower, and on `cdx` only just.** A lost node of 16 adds about 16% to the bytes: by estimate, a third each for its ranges, for
its keys' new recovery files, and for the open ranges, which are thrown away. Only the last could be saved, by letting a range change one source and keep the rest. That was not built. A new leader adds the 4 s of a lease.

In these batches a dead third of one node's links cost 1.00 and 1.05, the leader's 1.04, and lossy ones 0.97 to 1.08 (75.6 to 75.8 s).
