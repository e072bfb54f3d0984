# Fewer calls and thread switches

## The problem

Sixteen one-core nodes at 1 Gbit/s [commit URLs later than with 0.7.0](release-0.8.0.md#every-first-night), and [a profile](cache-misses.md#sixteen-nodes-at-1-gbits) gave the kernel 29% of the CPU.
**The changes below save two fifths of the thread switches, but do not close the gap.** On a crowded machine they save 8% of the CPU. On a machine of its own, the gain in time is within the noise.

## Each change by itself

Six one-core nodes sorted 1.2 GB of `prefixsort gen urls` at 1 Gbit/s, on a Zen 5 with three to four busy threads a core. The clusters of the rival builds ran at once on the same six cores.
Each ratio is one run's CPU to commit, over that of the build before.

| Change | CPU | Messages, thousands | Kept |
|---|---|---|---|
| Owners ask for whole packets while no reply queues for a link. Full cores had made a fast link look thin | 0.96, 0.97 | 18 to 11 | Yes |
| A paused sort sleeps until the merges end, or for 50 ms. It woke each millisecond | 0.99, 0.95, 0.95 | | Yes |
| Stored blocks go in packets of up to 256 KB among few nodes too | 0.95, 0.98, 0.97 | 13 to 10 | Yes |
| A recovery file's first pages are large, unless the links are busy | Not timed alone | 11.6 to 9.9, on 3.2 GB | Yes |
| One merge for each core, and no spare | 0.97, 1.00, 1.00 | | No |

Together they take 0.93, 0.91 and 0.92 of the CPU, which is still 1.10 to 1.16 of 0.7.0's. `skew` takes 0.96, and `deep`, `stems` and `tails` 0.98 to 1.01. Nodes of 64 MiB take 0.94 to 0.95, and peak at 41 MiB.

**Large packets were a trap for records.** At first every whole slice got them. `prefixsort gen stems` then took 1.4 times the CPU, most of the rise in zstd and the code by counts. So only stored blocks get them, which are not packed again.

## On a machine of its own

Sixteen nodes sorted 8.6 GB of seed 9641, on an AMD EPYC with only AVX2. The new build still had large packets for records, and the last two changes of the next table. Builds took turns.

| Build | Seconds to commit | Median CPU s | Of that, the kernel's | Switches, thousands |
|---|---|---|---|---|
| b99ac447 | 6.37, 5.94, 6.16 | 92 | 11.4 | 282 |
| New | 6.20, 6.21, 5.48 | 92 | 9.7 | 168 |
| Without whole packets | 6.13, 6.20, 6.03 | 93 | 10.6 | 205 |
| Without the sleep | 6.06, 5.76, 5.75 | 86 | 10.0 | 200 |
| Without large packets | 6.47, 5.72, 6.20 | 94 | 10.4 | 208 |
| Without one wake-up for a range's calls | 5.98, 5.88, 5.06 | 88 | 9.4 | 166 |
| Without patience for huge pages | 5.91, 5.33, 5.43 | 80 | 8.9 | 163 |
| With one merge for each core | 6.17, 6.14, 5.72 | 91 | 9.9 | 171 |
| With time slices of 20 ms asked for merges | 5.95, 5.61, 5.60 | 84 | 9.4 | 172 |

In three more turns, whose answers were checked, b99ac447 took 6.54, 5.54 and 5.32 s, and the new build 6.18, 5.84 and 5.44. So one build's time moved by a fifth, and only the last two columns show anything.

| Seconds to commit | b99ac447 | New |
|---|---|---|
| URLs, 100 Mbit/s | 8.95, 9.10, 8.91 | 9.33, 8.76, 9.02 |
| Captures, 100 Mbit/s | 6.43, 6.48, 6.26 | 6.39, 6.28, 6.18 |
| Captures, 1 Gbit/s | 4.17, 4.03, 3.57 | 3.91, 4.37, 3.55 |

## What gained nothing

The first five were timed with `build/exchange_cpu`, beside the unchanged build.

| Option | Finding |
|---|---|
| "Prove a segment's keys a block at a time, and inline their way in" (31e6ccff) | 1.01 to 1.04 of an owner's CPU |
| "Hash a key without a branch on its size" (354bec54) | 0.95 to 1.04 |
| Ties in the merge compare 64 bytes at once; the check of the order has one branch | The merge's samples were 0.99 and 1.03 |
| Huge pages for the heap | The same |
| Blocks of 32 KB in segments, to see what packing many small ones together could save | The lanes took the same time |
| "Wake the network's thread once for a range's calls" (2d98d3d5) | As many switches, above |
| "Give up huge pages only after several were dear" (57e775d0) | As many page faults on that machine |

## What stands in the way

**That the kernel was the main cost was a wrong guess.** Its 29% came from a crowded machine, where filling and unmapping the sort's pages alone takes 6%. On a machine of its own the kernel had an eighth, and now has a tenth.
Nor are cores idle: they are busy for over nine tenths of the job. The mirror and the kept hashes already follow the commit.

What is left is the work on each key. In percent of six nodes' samples on the Zen 5, with 3.2 GB, before these changes, which leave that work alone:

| Build text | Write lanes | Read lanes | Find words | Merge | Rows, records and the proof's loop | Checksums | Copies | TLS |
|---|---|---|---|---|---|---|---|---|
| 8 | 7 | 6 | 5 | 6 | 4 | 3 | 3 | 1 |

Two thirds of the lanes' samples wait for gathers. An owner decodes each key twice and codes it once, and only [another format](taking-over-fields.md#what-to-try-next) can drop one of those passes.
The general codec's contests take 1% more. It lost all 364 on one node, but they guard against a model that does not fit, so they stay.
