# How a job's time is measured

## The problem

The [first table of where the time goes](where-the-time-goes.md) needed a script on each of 500 machines, and clocks that agree. A report had only each node's first and last second of sorting and of ranges,
which a change of leader lost. Users, and anyone tuning the scheduler, need that table for any job. It must not cost bytes that the bound cannot pay, at any duration or number of nodes.

## Where the measurements live

| Option | Bytes in the job | Why not |
|---|---|---|
| In heartbeats | None more | A large cluster's are ten seconds apart, and the leader's memory would grow with nodes times duration |
| A series in each node's last counts, stored in the report | By estimate 500 a node, and as much again for each copy of the catalogue | The proof sets aside 256 bytes a node for the report. Every small job would pay, and running jobs and the mirror would need a second way |
| **Each node keeps a log, and the client asks** | **None** | Chosen. A restart loses that node's measurements |

Only the last was built. Asking 64 real machines takes 0.26 s. Each is asked twice: for its clock, and then for its figures between times of that clock.

A log of fixed steps would cover minutes, or else be too coarse. Tiers by age would leave last night's job three points by morning. So the log holds running sums, and when it is full it drops the reading
whose squared error over its age is least. By estimate the plain error would let the noise of an idle node's last ten minutes push out the night's job. `gauge_log_test.cpp` keeps a job's shape through an idle day in 256 readings; a node has 2,048.

## When is a node computing?

The first table called a core busy if the machine was not idle. That fails under a quota, where the machine is idle and the node cannot run, and beside work of idle priority, where it is never idle.
The process's CPU time fails as well, since tunnels and hosts take 0.3 of a real machine's core. Linux counts how long each thread was ready to run (`schedstat`), and that includes a quota's pauses: a loop held to 0.25 of a core ran for 0.56 s and waited 1.65.
The most eager thread gives a lower bound, the sum of all an upper one, and the machine's idle time chooses between them.

Time on disk is time within `DiskCall` marks, which all file calls already had. The kernel's `iowait` misses network mounts and the rig's slow disk.

No node knows its link's rate, since a cap lies outside it. The best two seconds of a median node gave 100 and 99 Mbit/s on real links of 100, and 89 on the rig's, whose payload can be 95.6 at most.

## Checked against the kernels

The same runs on [64 machines](full-size-rig.md), by `job explain` and by `bench.hosts`, which reads `/proc` from outside.

| | First night: `job explain` | The kernels | Slow disks: `job explain` | The kernels | A merge of 2%: `job explain` | The kernels |
|---|---|---|---|---|---|---|
| The links' limit, s | 99.3 | 99.1 | 99.7 | 99.0 | 4.27 | 4.3 |
| Busy cores, s (mean; median) | 110.5 | 110.7 | 115.4 | 114.8 | 11.3 | 11.3 |
| A median process's CPU, s | 77.9 | 78.0 | 79.2 | 79.2 | 9.0 | 9.0 |
| Its disk, GB read; written | 14.9; 8.3 | 15.0; 8.2 | 14.9; 8.3 | 14.9; 8.2 | 0.83; **0.15** | 0.80; **0.07** |
| Computing; sending; both, % | 11; 36; 38 | 9; 37; 39 | 3; 35; 33 | 1; 36; 34 | 56; **12**; 1 | 48; **1**; 0 |
| On disk, % | 1 | 1 | 24 | 25 | 0 | 0 |
| Waiting for the plan; for others, % | 11; 3 | 12; 2 | 1; 4 | 2; 2 | 7; 24 | 14; 37 |

The merge's shares differ because its steps are a quarter of a second and not one, so bursts show. Its written bytes are the pages that the process dirtied, and the kernels' are those that reached the disk.

## What was wrong at first

- A node that used more CPU for the same bytes was called a slower machine. On real machines it was one, but on the rig it had merely begun its ranges sooner. The cause is now `more CPU`.
- With slow disks, the last readers were said to wait for other nodes, at 91% of their time in disk calls. Nothing set them apart, and waiting was the default. They are now `unclear`.

## Cost

Merges of one line on four local nodes, in turns with and without the readings, on a busy machine. Each pair is of fresh clusters, which differ by more than the readings cost:

| Median ms, without; with | 67.8; 70.8 | 76.2; 76.9 | 84.5; 77.3 | 60.5; 65.5 | 69.2; 67.5 |
|---|---|---|---|---|---|
| All nodes' CPU ms a job | 37.7; 44.9 | 40.4; 38.0 | 43.9; 44.0 | 39.4; 40.7 | 42.9; 44.8 |

The means are 71.6 ms for both. An idle node took 7.36 and 7.38 ms of CPU a second. The threads are asked four times a second only while the process uses a fifth of a core, and else every two seconds at most.
The runs on real machines were made before that change.

## Next

Nodes could save the log when they stop, so that an upgrade does not lose it. `limited_by` in `job status` still has its own, older guess (`node/origin/bottleneck.cpp`), which could be read from this log.
