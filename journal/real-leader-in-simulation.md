# The real leader in the simulation

The seeded simulation drove `job/` under a stand-in leader of 318 lines. The registry, the job queue, the table manager and the records had no such test,
and neither had later nights.

## The shape

`LeaderMachine` is all that a leader does, with no thread. It reaches the clock and the nodes through `LeaderEnv`, and the catalogue through
`Catalog::Term`. `tests/simulation` supplies both. Its nodes answer the real, serialized requests, and the leader lives on one of them.

Real nodes on a simulated network would test more. But they work on real keys, files and threads, so they could reach neither thousands of seeds nor 300 TB.
The price is that `simulation/nodes.cpp` and `tasks.cpp` must follow `node/` by hand.

The old schedules keep their plans of equal ranges, which the planner would not make, through `LeaderEnv::planner`. The new chains of nights use the real planner.
3,000 schedules take 5 to 9 s, where they took 2 to 3 s.

## What it found

| Fault | How often | Fix |
|---|---|---|
| A paused origin woke with an old audit's fence on an owner that was up again. The owner suspended its attempts, and the job hung | 1 of 9,000 schedules | An audit's second round resumes the attempts that a leader awaits |
| An inventory that was on its way listed a file again after its deletion was ordered. The leader saw three copies and deleted another, which left one | 10 of 500 chains | Such news is held back until the node has listed the order's outcome |
| A node that was away at the commit returned with runs that were never synced, and they counted as a copy | 1 of 30,000 schedules with kills | They count as none |

The stand-in hid the first because its fences were global, and the second because it read the disks directly.

Before the last fix, seeds up to 30,000 of the three kinds of schedule had only that one failure, and 6,000 chains had none.

Planted bugs, and how many seeds failed:

| Bug | Seeds |
|---|---|
| Commit before the runs are synced | 914 of 3,000 schedules |
| Segments that a later version shares are cleared away | 75 of 100 chains |
| Pins lapse after a second | 37 of 100 chains |
| A repeated rollback is carried out again | 3 of 100 chains |
| A merge commits after a rollback | 4 of 500 chains |

## 10,000 nodes and 300 TB

`build/simulate_scale` runs two nights under four leaders, with a client that follows the job and one that collects metrics. The nodes have 3 GiB, and
**assumed** speeds, so simulated seconds are no forecast. The leader's CPU time is real, and passes on the simulated clock too. It includes
serializing and parsing, but not sockets, TLS or etcd. One run, on a shared AMD EPYC with 100 to 250 runnable threads on 32 cores, which about doubles CPU times.

| Phase, 63,717 ranges | Simulated s | Share of a core | Longest step, ms | Peak heap, MiB |
|---|---|---|---|---|
| Assemble | 20 | 1.8% | 26 | 10 |
| Sort and plan | 375 | 2.1% | 468 | 79 |
| Exchange to 30% | 709 | 4.9% | 32 | 95 |
| New leader, to 50% | 108 | 14.9% | 781 | 95 |
| Node lost, to commit | 1471 | 10.4% | 1038 | 170 |
| Mirror begun | 258 | 4.2% | 3597 | 166 |
| New leader, to mirrored | 1091 | 4.2% | 2049 | 146 |
| Clearing away | 60 | 3.5% | 1050 | 113 |
| Idle | 60 | 0.6% | 70 | 101 |
| Second night: sort and plan | 380 | 16.9% | 6269 | 200 |
| Update to 50% | 272 | 19.1% | 768 | 224 |
| New leader, to commit | 533 | 9.3% | 2057 | 244 |
| Clearing away | 60 | 16.7% | 3341 | 241 |
| Idle | 60 | 1.0% | 104 | 150 |

The step of 6.3 s had a pass over the sample for each range in it, which has since been taken out and not timed again.

The stand-in had hidden all of these:

| Cause | Share of a core | After |
|---|---|---|
| After each copy of a mirror, every range was judged again, to ask whether an older version must wait | 31% at 1,000 nodes. At 10,000 the run was stopped | 0.5% at 1,000 |
| A watched job was described at every turn, through all its sorts | 8.8% of the sort | 2.2% |
| Each move of a copy led to a pass over the version's files, and moves were planned every 2 s | 46% of the second night's sort, and 22% of its update | 17% and 19%, under twice the load |

A wrong guess: a pass was taken to cost 1 µs a file, and a rest of 16 µs a file gained nothing. It costs several times that, so the rest is 125 µs a file.

The longest steps come at a commit, at the start of a mirror and when files are cleared away. Another thread renews the lease meanwhile,
and a stall counts against no node or pin.
