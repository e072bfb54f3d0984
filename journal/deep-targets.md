# The targets for deep tables, at three sizes

Several targets had one size, one run or no verdict. This entry measures them again, and fixes two causes that it found.

The machine had 32 cores of AMD EPYC, at a load of mostly 40 to 100 and at times 300. So counts and CPU say more than seconds do. Every cluster has four nodes, of one thread unless it says otherwise.
Every table was read back for its count, digest, order and D, and every look-up's answer was checked. Figures are single runs unless they give a range.
Merges, years and simulations ran at b99ac447, and first and rewritten nights at f45b475b.

| Target | Result |
|---|---|
| D1, one line in 4 MB and 0.2 s | Met at 6 GB, borderline at 26, and **missed at 100** |
| D2, 30 µs a key | Met on URLs from 1 GB up, at 18 to 28 µs in a year's median. **Missed on captures**, at 75 to 102 |
| D3, writes of 15 times; the last night and its look-ups within 1.5 times | Writes are met from 1 GB up. The night is met for each key. **Look-ups are missed**, at 1.54 to 1.65 |
| D4, a first night at 128 times memory | Disk and ranges are met. Time is met on captures (1.10) and **missed on URLs** (1.37). Reads reach 1 MiB **only for spills, on nodes of 1 GiB** |
| D5, a rewritten night in 0.35 of the CPU | **Missed on URLs**, at 0.41. Captures [met it at 16 times memory](sifting-beyond-memory.md#a-lighter-second-reading), and were not run again |
| D6, a restart loses a tenth or a minute | It loses one stage. Full stages took 53 to 88 s, so the minute is **missed by up to a half** on busy cores |
| D7, 135 TB | Met, by simulation and arithmetic |

## Merges into 100 GB

`python3 -m bench.large_table`, as in [the first run](large-table.md). It ended with 203,118,323 captures. Files stayed in the page cache, but for the rows that say otherwise.

| | 6 GB | 26 GB | 100 GB |
|---|---|---|---|
| Building it: CPU seconds a GB; GB written a GB | 29; 1.5 | 39; 1.6 | 71; 2.1 |
| One line, median of five: seconds; CPU seconds; MB read | 0.17; 0.10; 0.1 | 0.22; 0.18; 4.6 | 0.40; 0.40; 8.7 |
| The same, uncached: seconds; MB from the disk | 0.14; 0.0 | 0.18; 0.0 | 1.18; 18.6 |
| 0.3%, median of three: µs a key; MB read; written | 96; 221; 31 | 75; 1,091; 139 | 102; 4,835; 649 |
| The same, uncached: MB from the disk | 108 | 396 | 1,356 |
| A look-up with even traffic, µs of CPU | 360 | 810 | 1,524 |
| All nodes killed: seconds from their start to an answer | 0.4 | 0.6 | 1.4 |
| Repair of a node, MB/s | 132 | 168 | 237 |
| Files on the fullest node | 759 | 2,781 | 6,396 |

**One line** costs about 0.06 s of CPU, and 13 µs for each file in the cluster, since a holder takes the status of them all. That is how it notices an overwritten base, so it stays.
The megabytes are probably the scrubbers': four nodes at 4 MB/s read 19 MB in 1.18 s. They were not told apart.

**A key's cost does not grow with the table.** A capture is five times as long as a URL, and each took 7 to 8 KB of reads. It was not profiled further.

**Look-ups still grow.** At 100 GB a node had 6,924 layers, which take 46 MB when open, and its bases had 73 models, which take 55 MB. Of its 240 MiB it has 15 MB for both.
So most look-ups open their layers again, and the threads that do so had 57% of the profile, taken beside the reading back. The first run had 602 models and took 1,882 µs.

## A year

The machine's load drifts by more than the target allows, so [earlier years](tiers-of-deltas.md#back-to-four-deltas) had no verdict.
Now `bench.year_of_nights` starts a fresh cluster every 73 nights, which runs the second night again beside the old one. Look-ups go to each in five turns.

| First size, of URLs on 256 MiB. It triples | 0.25 GB | 1 GB | 4 GB |
|---|---|---|---|
| Written / two stored copies of what was added | 16.9 | 14.6 | 14.3 |
| µs of CPU a key: the last night; the second | 44; 68 | 19; 24 | 18; 15 |
| That ratio at its worst, of five nights | 1.29 | 1.34 | 1.72 |
| Seconds, not side by side: the last night, with three times the keys; the second | 0.8; 0.4 | 1.0; 0.7 | 2.6; 0.7 |
| µs of CPU a look-up, medians: after the last; after the second | 273; 177 | 283; 173 | 330; 200 |
| That ratio; in the worst turn | **1.54**; 1.79 | **1.64**; 1.91 | **1.65**; 1.94 |
| On the four earlier nights | 1.12 to 1.77 | 1.43 to 1.75 | 1.24 to 1.44 |

A look-up decodes a block of each layer. The second night has two layers, and later ones up to five. In a profile of one table before and after five more merges, a look-up cost 1.37 times as much.
Decoding was 37% of the difference and allocation about a sixth. The rest was spread thinly.

| Weighed, and not built | Why |
|---|---|
| Fewer layers | Writes have no margin left |
| Skipping a delta whose edits show no key nearby | It helps a look-up of one key. A URL with captures from many nights would pay for both the edits and the block |
| Giving merged deltas their base's model. One node's deltas had 32 | By the profile it would save about 3% |

## A first night

`python3 -m bench.deep_first_night`, on 64 MiB. One node has all of the input, which stayed in the page cache. Medians (ranges) of three.

| Times memory | 4 | 16 | 128 |
|---|---|---|---|
| `captures`: seconds a GB | 5.9 (5.3-7.3) | 4.7 (4.5-4.8) | 6.5 (6.3-7.5) |
| CPU seconds a GB; disk peak / N | 11.5; 1.04 | 8.5; 1.02 | 9.8; 0.32 |
| `urls`: seconds a GB | 8.4 (7.3-8.5) | 7.5 (7.2-9.0) | 11.5 (10.2-12.3) |
| CPU seconds a GB; disk peak / N | 18.0; 1.08 | 16.0; 1.04 | 16.5; 0.47 |
| Largest range / mean, at worst | 1.9 | 1.9 | 2.7 |

**The disk target costs URLs the time target.** Only the deepest input has its spills packed, which takes about a sixth of the origin's CPU, before unpacking. Its buckets are also dealt twice.
All of that falls on one thread, while the owners wait. The CPU of all nodes does not grow.

With 8 ms added to each cold seek in a run, the largest range of `urls` had 1.9 and 2.0 times the mean, at 16 and 128 times memory. On `binary` it had 1.3 and 1.4, at 4 and 16.

### Longer reads of spills

A piece of a spill was limited *before* packing, and most packed spills got no larger share of memory than unpacked ones. Now a piece is filled as stored, and a packed bucket's share is 2 MiB
(a851f7a0, "Fill a spill's pieces as stored, and leave packed spills room for them"). Reads were counted by a preloaded logger. The benchmark's `--trace-reads` gives 1.11 MiB for the first row too.

| KiB a read of a spill; CPU seconds a GB | Before | After |
|---|---|---|
| `captures`, 10 times 1 GiB. One stage, so this change alone; side by side | 291; 8.0 | **1,139**; 7.8 |
| `urls`, 12 times 1 GiB; side by side, twice | 529, 402; 11.3, 10.7 | **1,193, 1,281**; 10.7, 10.0 |
| `captures`, 32 times 1 GiB | 297; 8.3 | **1,112, 1,075**; 9.0, 7.6 |
| `captures`, 128 times 256 MiB | 111; 8.5 | 155; 9.6 |

128 times 1 GiB did not fit the disk. Its stages would be about as large as those at 32 times.

**Small nodes cannot get there in two passes.** A stage of S bytes needs 2S/M buckets that fit a thread's memory M, and a piece is twice a bucket's share, so M²/S before packing.
With 100 MB for a stage that may reach 20 GB, that is 0.5 MB, and 0.15 once packed. Nodes of 64 MiB read about 0.2 MiB at a time, and four threads in 512 MiB read 0.3.

Other reads are still shorter: 0.55 MiB from a saved run on 1 GiB, and 64 KiB, in order, from compressed input. So the mean of all reads is near 0.1 MiB.

### Stages of compressed input

A stage reckoned its sort from the bytes as stored, so with zstd input it ran for nearly two minutes. It now counts the text (f45b475b, "Size a stage by the text of compressed input").

| Seconds of each stage, for 34 GB of `captures` | Before | After |
|---|---|---|
| 1 GiB | 111, 95 | 80, 74, 38; and 88, 60, 81, 38 |
| 256 MiB | 92, 104, 22 | 77, 61, 65, 18 |

The price is more sources, and [each doubling of those sends about 5% more](sending-while-sorting.md#the-roofline). Keys that keep the merged runs still go by their stored bytes.
The rest of the miss is the guess of 3 s a GB for sorting and packing, which busy cores do not keep.

With `--memory-mib 1024 --restart-after 110 32`, the first stage was saved at 60 s, so the kill lost 50 s. The table was exact.

## A rewritten night

`python3 -m bench.deep_nights`, in turns with 0.7.0. CPU seconds on URLs: medians (ranges) of three.

| Times memory | 4 | 16 | 128 |
|---|---|---|---|
| 0.7.0's first night, to commit | 4.9 (3.6-5.4) | 14.1 (13.0-16.0) | 128 (120-131) |
| Its rewritten night | 4.2 | 13.7 | 102 |
| The rewritten night now | 2.3 (2.2-2.3) | 7.9 (6.8-8.1) | 52 (48-54) |
| Over that first night: to commit; with the work after it | 0.47; 0.41 | 0.56; 0.47 | **0.41**; 0.32 |
| An appended night of 0.3%: 0.7.0; now | 2.1; 1.0 | 4.1; 2.6 | 23.9; 11.2 |

The target needs a seventh less. At 16 times memory, the origin's two readings and its join had 35% of the profile, and the other job threads, mostly the holders', 52%. The kernel had 44% of the whole.
Decoding blocks had 11%, and no other function 6%. So no local change closes the gap. Holders would have to [seek the dropped keys](sifting-beyond-memory.md#measurements), which needs another form of kept hashes.

## 135 TB

`build/simulate_scale 32 GB 24576 busy archive` ran to its end at each size, and lost no node by mistake. [The nodes' speeds are assumed](deep-leader.md), and the leader is real.

| GB a node | 42 | 422 | 4,219 |
|---|---|---|---|
| Ranges | 1,452 | 9,709 | 93,170 |
| The leader's CPU seconds: a first night; its mirror | 0.04; 0.03 | 0.5; 0.5 | 5.8; 31 |
| A night of 0.3%: its CPU seconds; simulated seconds | 0.05 to 0.1; 0.5 to 2.9 | 0.4 to 1.0; 7 to 9 | 13 to 36; 80 to 179 |
| Its peak with 30 versions, MiB | 49 | 325 | 3,105 |
| Its longest step, seconds | 0.03 | 0.4 | 6.3 |

Memory grows with the ranges, and a night's CPU about three times as fast over the last step.

On 32 machines of 8 cores, 75 to 102 µs a capture give a night of 1.05 billion in 5 to 7 minutes. Uncached, a capture read 2.3 KB from the disk, which is 125 MB/s a machine for ten minutes, in small pieces.
At 10 s of CPU a GB, a first `submit` takes 1.5 hours. Building by merges would take ten.
