# The origin's passes and the text codec

## The problem

On 16 nodes of one core at 1 Gbit/s, a first night of URLs took 1.16 times as long as [with 0.7.0](release-0.8.0.md#every-first-night).
**The changes here save about a twentieth of that job, so it is still slower than 0.7.0.** Packed bytes are the same as before.

Little is idle. In 5.5 s, all nodes have read at 0.9 s, the plan is out 0.04 to 0.08 s later, and the cores are full but for about 0.2 s around that moment.
So quicker training or planning could save 4% at most.

In one profile of each release on four busy nodes, 0.7.0 had sorted after 2.3 s, where this release had read after 1.3. The codec makes the difference.
Its six main loops took 8.7 of 27 s of CPU before these changes. The five largest of 0.7.0's codecs took 3.0 of 23, and sent 0.25 N to commit, for 0.14.

## The codec, step by step

All builds were loaded into one process, and took 64 turns each on the same blocks, on a busy Zen 5 core. Figures are the median time over that of b99ac447, for blocks of 32 KB and of 4 KB of `prefixsort gen urls`.
Each row includes those above it. Two like builds agreed within about 0.02, but runs differ by up to 0.05.

| Change | Pack | Unpack |
|---|---|---|
| Plain loads from list to list, in place of gathers, for words and meanings | 0.94, 0.95 | 0.92, 0.96 |
| The same for symbols | 0.90, 0.91 | |
| Lists start on a cache line | 0.87, 0.88 | 0.91, 0.94 |
| With AVX-512, a gather is sixteen masked broadcasts | 0.86, 0.88 | 0.81, 0.84 |
| From here on, other data passes through the cache between blocks | 0.87, 0.89 | 0.83, 0.84 |
| Words are asked for while their fields are placed | | 0.71, 0.72 |
| Words are found in steps, each of which asks for the next one's data | **0.79, 0.81** | **0.70, 0.73** |

| All of them | Pack | Unpack |
|---|---|---|
| With AVX2 | 0.84, 0.88 | 0.83, 0.88 |
| Real URLs | 0.91, 0.93 | 0.75, 0.76 |
| Real URLs with AVX2 | 0.92, 0.94 | 0.93, 0.92 |

[Timed alone](cache-misses.md#the-roofline), broadcasts had been no quicker than a gather. Within the lanes they are. No Intel core was timed, and there the gather instruction may be the quicker.

## The sort, each change by itself

| Change | Gain |
|---|---|
| Eight keys go down the search tree in registers, not 32 in memory | 18 to 24% of finding buckets. On Zen 3, nothing that three profiles show |
| The copy of a bucket touches the start of each 4 KB, two pages ahead | 24.7 to 19.3 ns a key |
| Two line ends are listed a step, not four, unless lines are short | A fifth of that loop |
| The run's packer asks for keys 24 ahead, not 8 | 23% of that loop. On Zen 3, 6 to 10% |

## Together

`build/origin_cpu` on 200 to 300 MB, with old and new at once on one core. Sums of three to nine pairs, which vary by a tenth and more.

| An origin's CPU, over what it was | `urls` | Those sorted | With 16 MiB to sort | `skew` | `cdx` | `captures` | `tails` | `stems` | `deep` |
|---|---|---|---|---|---|---|---|---|---|
| | 0.89 | 0.89 | 0.91 | 0.89 | 0.82 | 0.97 | 0.97 | 0.97 | 1.01 |

The rig sorted 8 GiB of seed 9611 on 16 nodes at 1 Gbit/s, on a Zen 3 machine that ran nothing else. That has only AVX2, so the broadcasts had no part. Answers were checked.
All builds grew quicker from turn to turn, and their ranges overlap. Each new build took less CPU than the old in five turns of six.

| Build | Seconds to commit, by turn | Mean CPU s to commit |
|---|---|---|
| b99ac447 | 6.64, 6.29, 6.26, 5.98, 5.65, 5.59 | 91.2 |
| **With these changes** | 5.99, 6.00, 5.15, 5.82, 5.93, 5.28 | **85.3** |
| Also with the choice of pages, below | 6.87, 6.09, 5.61, 5.55, 5.51, 5.47 | 87.9 |

## What gained nothing

Only the first has a commit.

| Change | Result |
|---|---|
| "Take the size of page that has been cheaper of late" (6dcdcd85) | The guess was that one slow huge page leaves a sort with small ones for no reason. The kernel had 4,118 and 4,211 samples in the job's threads with it, and 4,065 without |
| A table of the words' sizes, a byte each | Unpacking took 4 to 10% longer. The gather of sizes had also fetched the words |
| The lanes' first pass asks for the values of the second | Packing took 2 to 7% longer |
| The loop that copies words asks for them again | Unpacking took 3% longer |
| Displacements of 16 bits in the perfect hash; indexes of a gather read in pairs | Nothing |
| The search tree compares two masks, and loads no byte | That loop took 1.6 times as long |
| Sixteen keys in registers there | 7% longer |
| Asking for all of a bucket's later page | 22.5 ns a key, against 19.3 |
| The dealer asks for the next batch's text, or the next free page | Nothing |

## What stands in the way

Percent of the busy samples of that job on the quiet machine, from submit to commit. One profile, of the third build.

| Lanes, both ways | Cutting fields, finding words, plain bits | Building text | Merge | Sorting | Dealing | Checksums | `memcpy` | Kernel | The rest |
|---|---|---|---|---|---|---|---|---|---|
| 12 | 12 | 10 | 8 | 8 | 7 | 5 | 3 | 15 | 20 |

The kernel has 15% here, where [a loaded machine](cache-misses.md#sixteen-nodes-at-1-gbits) showed 29. A third of that is the network's thread, and clearing pages is 1% of the job.
The codec is a third of the job, since each key is packed and unpacked at least twice before the commit. With free dealing and sorting the job would still take 0.85 of its CPU.
Half needs fewer passes through the codec, and so [another format](taking-over-fields.md#what-to-try-next).
