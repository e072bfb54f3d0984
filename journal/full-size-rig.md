# A rig that shows the gap of the full size

## The problem

On 500 machines a first night took [2.0 times its links' limit](where-the-time-goes.md). On the rig it took 1.3 times, so nothing that was tuned there could close the gap.
The rig's nodes had a whole core each, were all alike, and held their input in memory. Real ones lose 0.3 of the core to tunnels and their hosts, a few are much slower, and input is three times their memory.

## What was built

`bench.rig --like-full-size` has 12 nodes on 12 cores, at 100 Mbit/s, with 256 MiB and 805 MB of URLs each. A run takes about 70 s, of which 55 are the job and its mirror.

| Choice | Why |
|---|---|
| A quota of 0.7, on a core that the node has to itself | With a quota over shared cores, a node's threads would run side by side, and their priorities would not count. That rules out 16 nodes on 12 cores |
| Periods of 10 ms | The usual 100 ms would give a slow node pauses of 77 ms |
| The quota holds only while a job is timed | Starting and checking need not be slow |
| Slow disks by a preloaded library | A throttled block device is hidden by the page cache, unless each node's memory is capped too. Not tried |
| The input's totals and floor are remembered | They take a quarter of a run |

## The question for real machines

Does the rig lose its time where 64 real machines do, so that a change which gains on it will gain there? Does `job explain` agree with
those machines' kernel counters? And what do disks of 150 MB/s cost? One machine cannot say, since its slow cores and disks are our own inventions.

## The answer

Each machine had one core, 4 GiB, 100 Mbit/s, TLS, `--memory 2G` and 6 GB of generated URLs, uncached. These pack less well than the SURT keys of the run on 500, so the limit is longer.
All runs are single, and were read back exact, D included. The rig's machine was shared with builds of idle priority. Everything ran release 0.9.0, or that with only `job explain` added.

| | 64 machines, two runs | Rig, two nodes at 0.6 | Rig, two nodes at a third | 500 machines |
|---|---|---|---|---|
| Commit, s | 160.5; 165.9 | 25.2 | 34.6; 34.9 | 171 |
| Over the limit | **1.62; 1.67** | **1.74** | **2.38; 2.41** | **2.04** |
| Mirrored, over its limit | 1.51; 1.46 | 1.57 | 1.90; 1.93 | 1.80 |
| The plan is out, as a share of the time to commit | 17%; 19% | 15% | 18%; 25% | 21% |
| Mbit/s while all cores sort | 73 to 80 | 55 to 71 | 36 to 69 | 26 to 68 |
| Mbit/s after that | 77 to 82 | 72 to 84 | 34 to 74 | 80 |
| Mbit/s of the mirror | 89 | 79 to 89 | 78 to 90 | 91 |
| The process's CPU, s a GB | 13 | 17 | 14; 16 | 11 |

The gap shows, and in the same places: the wait for the slowest reader, links that are not full while all cores sort, and a mirror that starts late.

- **The guess of a third was too harsh for 64 machines.** The slowest took 1.5 times the median's time to sort, and 1.8 to 2.3 times to read. Most of that was a slower processor: 80 s of CPU against 51.
  With two of 12 nodes at a third, those two set the pace of the whole exchange, which no real run showed. The default stays, as the hard case, and `--slow-share 0.6` is the likeness. A change should gain on both.
- **The rig has too little CPU, by about a quarter.** Its smaller runs and busy host cost more a GB. So it will overrate a saving of CPU.
- **Real links stay at 80 Mbit/s with 40% of the core idle,** while the mirror's few streams carry 89. That is not the scheduler's doing.
- **The dip to 26 Mbit/s on 500 machines did not appear on 64.** Only a larger cluster can show that it is gone.

## Disks of 150 MB/s

| | Fast disks | Slow ones | Ratio | The plan is out |
|---|---|---|---|---|
| 64 machines | 165.9 s | 182.7 s | 1.10 | 32 s, then 46 |
| Rig, with `--slow-nodes 0` on slow disks | 25.2 s | 36.7 s | 1.46 | 3.9 s, then 14.2 |

The real cap was 150 MB/s of reads and as much again of writes. So reading and spilling 6 GB took 40 s, side by side, and the exchange was no slower. The rig's disk has one queue for both, as a spinning one has,
and no cache. It is the harsher of the two: `--disk-mb-s 300` should give the same reading phase as those machines, which was not tried.

The quota of control groups v2 is written from the kernel's manual. Only v1 was run.

## A second question: the flat 80 Mbit/s

Is it the origins that no owner happens to be calling, so that more and smaller calls, or a longer queue, would fill the links? Twelve nodes cannot show that, since each then calls nearly all others.

Five single first nights of 2 GB a machine, on another 64 machines, with no mirror, on a trial build of the exchange whose settings came from the environment. Only the last was read back, and it was exact.
The plateau is from 3 s after the plan to 8 s before the commit. The plan came after 12 to 17 s, whatever the setting.

| Setting | From the plan to the commit, s | Plateau, Mbit/s | Core: the process; idle | Segments sent again, of about 28 million |
|---|---|---|---|---|
| Quick origins are not asked again | 45.0 | 81.6 | 55%; 19% | 48,000 |
| The defaults: pieces of up to 128 KB, and a window of 80 ms | 44.6 | 81.7 | 56%; 17% | 47,000 |
| A window of 120 ms | 45.2 | 84.0 | 55%; 17% | 83,000 |
| Pieces of 64 KB | **43.6** | **85.8** | 61%; 8% | 51,000 |
| Pieces of 32 KB | 48.7 | 77.9 | 58%; 7% | 6,000 |

Smaller calls fill the links a little better, until they have used up the core. [gathering-slices.md](gathering-slices.md#why-links-were-not-full) has what was chosen.
