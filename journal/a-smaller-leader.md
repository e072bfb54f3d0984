# A smaller leader

`job` and `leader` had 10,909 lines and 94 constants in 0.5.0, where 0.4.0 had 9,620 and 83. The aim was to lose 1,500 lines and 15 constants, and no promise or speed.
**It is missed: 526 lines and 9 constants went.** Nearly all of that was plumbing. Most rules that were tried turned out to earn their place.

## What went

| Change | Lines | What it cost |
|---|---|---|
| A command carries its callback. Five classes had each kept a map of task numbers, and a job offered every outcome to its parts in turn | 349, with the next four | A bug, below |
| `RunningJob` is what the parts of a job's driver share. Each had its own way to pay, to call and to stay alive | | Above 200 nodes, planning and the commit wait for the leader's next tick, which is 50 ms |
| `Planner` replaces `ModelTraining` and a third of `JobRun` | | The plan is stored after the model is trained, not meanwhile |
| Only an owner sits out for a dead link. Relays carry recovery files round it | | Nothing seen in `audit_cut_third_*` and `lasting_*` |
| One rule picks the targets of recovery files and mirrors, in place of two loops of draws | | |
| The model's request is part of the sizing, and the limit on intake part of the scheduler | 192, with the next two | See "Intake" below |
| The plan is in the job's setting, so nothing is told of it twice | | |
| A range's slot is free when it has settled, and not one inventory earlier | | |

Later fixes added 15 lines back. In the simulation, time did not change:

| `build/simulate_scale NODES 4`, mean seconds before and after | First night | Mirror | Rewritten | Appended |
|---|---|---|---|---|
| 12 to 29 nodes, 18 runs | 111.8, 111.6 | 61.5, 61.5 | 60.3, 62.3 | 7.5, 7.4 |
| 123 to 134 nodes, 12 runs | 115.8, 115.8 | 61.5, 61.9 | 50.6, 50.2 | 7.7, 8.2 |
| 798 to 803 nodes, 6 runs | 189.4, 188.8 | 75.5, 76.6 | 80.1, 80.3 | 15.5, 15.6 |
| Calls among those | 25,862, 25,885 | | 18,848, 18,339 | 13,703, 14,361 |

Any change reshuffles a run's random draws, which moves one rewritten night on 16 nodes by 8 s. The appended night's added calls are the 800 deletions that follow a commit: they now leave in the same step, so the
benchmark counts them to the night. Over 15,000 fault schedules of each kind, the mean time to commit was 8.92, 8.99 and 8.19 s before, and is 8.90, 9.01 and 8.20 s.

**The bug.** A move came to end in its copy's callback. So it could give up the old copy while the loss of the new holder was next in the mailbox. A unit test failed, and we wrongly took that for a matter of timing and changed the test.
Seed 1845 of the chains of nights then showed the same fault. Moves end in the leader's turn again, and the test is as it was.

After that, 45,000 seeds of each kind of schedule and of the chains had one failure. In chain 42184 the test's own judge threw, since it had kept no disk for a node that died while a new leader called the roll. It now keeps one for every life.

## What was tried, and stays

| Without | Result |
|---|---|
| The model that is guessed during the sort (55 lines) | From the last sort to the plan took 142 to 310 ms, against 22 to 76: ten jobs each, of 2 GB on four local nodes at a load of 60. That is up to 2% of a first night on the rig. We had expected 40 ms, from the time of training alone |
| Intake: counting recovery files to their holders | On sorted input one node of eight received up to 1.72 times the mean, against 1.21. Ranges with few sources are now counted so, and the rest are not. That gives 1.21 on sorted input, and up to 1.34 where one node has tenfold input, against 1.22 |
| A free holder that takes over its partner's updates | A rewritten night on 12 to 29 nodes took 75.5 s, against 60.4 |
| Waiting for absent input before making recovery files | A unit test fails: one late node sets off a call for each finished range |
| Going back to the first sources when short of bytes; a straggler's ranges in the price of replacing it; what resumed attempts regain | No failure in 30,000 schedules of each kind. They stay: they are 20 lines, and two of them [fixed rare failures](no-escape.md#stopping-is-a-bet) |
| Estimates from attempts under way, and from likely prefixes | No failure in 3,000 schedules of each kind, but all faults heal in those. For a node that is lost for good, they decide whether a small job waits all of `--patience` |

The three budgets stay too. `PlanBudget` is a list of prices, `JobBudget` reserves and settles, and `Auditor` only asks the nodes.

## Races on later nights

On 800 real machines an appended night ran 396 races. A holder runs all of its updates at once, and they mostly wait for the same origins. So its pace for one range is a tenth of the time that a racer would really need.
An update's racer is now expected to take as long as the job's attempts have on average.

| Simulated, 800 nodes | Rewritten | Appended |
|---|---|---|
| Tasks called off before, in one run | 284 | 22 |
| Races now, the mean of six runs | 10 | 1 |

The simulation raced far less than real machines did, so the gain there is not known. A like floor on all ranges, the quickest attempt's time, cut a first night's races from 932 to 359, but it took 192.4 s in place of 188.7.

Leading still takes 15% of a core on a rewritten night among 800, and about 60% on an appended one. That is [one call a range](what-leading-costs.md#not-built), which nothing here changed.
