# Cache misses on AMD cores

## The problem

A first night of URLs took 1.13 times the CPU of 0.7.0 to commit. That was measured on AMD cores, but every profile had been taken on Intel's, which have twice the second cache.
This time the profile is from a Zen 5 with AVX-512, in a virtual machine. No stored format changed.

The machine had four to five busy threads for each core, and no hardware counters. Two runs of one program differed by a third. So **old and new ran at once on the same cores**, where
both meet the same load. Other threads evict more there than on a quiet node, so the gains may be smaller on one.

## Where the time went

Percent of the samples of four one-core nodes, from submit to commit, with 2 GiB of `prefixsort gen urls` at 1 Gbit/s. That was 9.4 s a GB.

| Lanes, both ways | Cutting fields and finding words | Building text | Merge | Dealing and sorting | Fresh pages | The network's thread | The rest: checksums, copies, files |
|---|---|---|---|---|---|---|---|
| 14 | 11 | 8 | 7 | 13 | 6 | 8 | 33 |

In the first three, about half of the samples were on gathers. A quarter of the merge's were on its first reads of an input's fields.

## Each change by itself

`build/exchange_cpu FILE 16 10 DIR whole` on 200 MB of those URLs: an owner's writing, in s a GB, for each of three passes.

| Change | Without | With | Kept |
|---|---|---|---|
| The merge fetches each input's fields ahead | 4.42, 4.74, 3.99 | 3.81, 3.92, 3.69 | Yes |
| A large block first fetches the model's tables | 4.61, 3.71, 4.20 | 4.01, 3.88, 3.79 | No. It is 1e2d6181, and [gained nothing on a quiet machine](release-0.8.0.md) |
| The packer gathers three letters of a lane at once | 4.15, 4.43, 4.45 | 4.17, 4.38, 4.45 | Yes. Those gathers fell from 17% of the lanes' packer to under 3%, which this is too coarse to show |
| Recovery files have large blocks; 4 origins | 5.00, 4.63, 4.38 | 4.75, 4.53, 4.33 | Yes. They are also 1 to 3% smaller |
| The packer fetches its tables again after four small blocks | 4.57, 3.41, 4.06 | 4.40, 3.34, 4.00 | No. By estimate it costs as much where the cache holds them |
| One gather of eight bytes for a symbol's two halves | 6.10, 5.39, 4.90 | 6.39, 4.99, 4.81 | No |
| The loops into and out of a file's blocks are compiled for AVX-512 | 4.05, 4.03, 4.08 | 4.04, 4.04, 4.22 | No |
| The merge fetches the buffers that it will unpack into | 4.67, 5.03, 4.98 | 4.67, 5.05, 4.99 | No |
| Blocks of runs hold 8 KB, not 32 | 3.58, 4.28, 4.23 | 3.54, 4.30, 4.19 | No. It sends 1% more |
| At most 16 states for LCPs | 4.23, 4.60, 4.69 | 4.22, 4.63, 4.70 | No |
| The automata learn from three times the text | 4.14, 4.39, 3.62 | 4.30, 4.41, 3.73 | No. It sends 0.2% less |

In single runs of `build/origin_cpu`, sorting and packing took 2.66 s a GB. It took 2.56 with the lanes' tables fetched, 2.61 with the words', and 2.59 with a loop for each of the word index's gathers. All three went with 1e2d6181.
Buckets of a half or a quarter of the size gained nothing there, and dealing them took 7 and 24% longer.

## Together

| The first three changes: an owner's CPU, over what it was | `urls` | `skew` | Real URLs | `deep` | `cdx` | `captures` | `tails` | `stems` |
|---|---|---|---|---|---|---|---|---|
| Sum of three passes | 0.79 | 0.79 | 0.90 | 0.93 | 0.97 | 0.99 | 1.00 | 1.02 |

With all four, the job above took 21.0, 22.4 and 23.3 s of CPU to commit, beside 22.6, 24.3 and 25.1 without: **0.93**.
Beside 0.7.0 it took 18.7, 19.5 and 21.8 s against 16.8, 17.9 and 18.9. **So among four nodes it still takes 1.09 to 1.16 times the CPU of 0.7.0**, which sends 0.245 N to commit there, for 0.137.

## The roofline

A gather of 16 takes 7 to 8 ns on this core, from the first cache or the second. Loads with inserts, broadcasts with blends, and extracted indexes took 6 to 13 ns, so the guess that AMD's gathers could be replaced was wrong.
The lanes have little slack: URLs take 1.02 to 1.10 steps for each letter of a full lane, and real URLs 1.25.

A key of those URLs takes about 12 gathers from the origin's text to the owner's proof, or 1.1 s a GB. The passes that hold them took 3.1. Reading lanes took 29 ns a gather, and about 19 when a block was read again at once.
By estimate, better caching could save a tenth of the job more. Half of the CPU needs fewer passes, and so [another format](taking-over-fields.md#what-to-try-next).

## What else was looked at

| Cost | Finding |
|---|---|
| Fresh pages | 2 MiB cost 1.6 ms in small pages, with giving them back. A huge page costs 0.1 ms, or 5.3 if the host has taken it away, as here. So the sort is right to give them up |
| 80,000 thread switches in that job | Asking for whole packets while no reply queues for a link had 22% fewer, in one run. Not kept, as its price on thin links could not be timed here |
| The general codec's contests with the model | About 1% |

## Sixteen nodes at 1 Gbit/s

There URLs [commit later than with 0.7.0](release-0.8.0.md#every-first-night). The cores are full, and the bytes need only 0.64 s of the links. Three small changes were tried, and **none gained**.

The rig sorted 8.6 GB of seed 9521 with dd4b2b6e and with each change by itself, in turns. Answers were checked. The machine's other cores were busy, and the unchanged build's time moved by a fifth,
so a gain of a few percent would not show. Captures and 100 Mbit/s were not timed.

| Change | Seconds to commit | Median CPU s to commit | Bytes in all / N |
|---|---|---|---|
| None | 7.48, 6.77, 6.21 | 100 | 0.276 |
| The model may take a 4,096th of a node's bytes, not a 512th, to spare the cache | 7.18, 7.07, 7.43 | 106 | 0.304 |
| Four turns for each slot, not eight, so half as many ranges | 7.29, 7.13, 7.26 | 106 | 0.276 |
| Recovery files try the light codec against the model, not the small one | 7.23, 7.35, 6.93 | 105 | 0.276 |

The guess that a smaller model would trade bytes for CPU was not borne out: it sends a tenth more, and was no quicker.

One profile, under a load of several threads a core, was flat. In percent of the samples:

| Lanes, both ways | Building text | Merge | Finding words | Kernel |
|---|---|---|---|---|
| 12 | 7 | 7 | 5 | 29 |

About 3 of the kernel's 29 were under its locks, as memory was unmapped. The rig's nodes share those locks, so real machines may not pay that.
