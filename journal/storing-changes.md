# Storing a night's changes, and reading them

All figures are from `python3 -m bench.rig --nights first,rewritten:K --reads` on URLs, with one core a node. Each night adds 2% and drops 1%.
Each is one run, on a machine with 32 cores and a load of 30 to 130. Bytes and disk are exact, CPU varies by a fifth, and times by more.

## Rewrite, or keep the change beside the base

Both send the same bytes. Rewriting flattens each delta on both holders before the commit; it is the commit "Try rewriting each changed
range on both holders before the commit".

| 512 MB, 8 nodes, nights 2 to 4 | **Deltas** | Rewriting |
|---|---|---|
| Seconds to commit | 1.3, 1.1, 1.1 | 2.4, 2.4, 2.6 |
| CPU seconds | 8.3, 7.3, 7.4 | 15.9, 16.0, 16.7 |
| Disk with two versions, over N | 0.58 | 1.02 |
| `cat`, over a fresh table's: time, CPU, bytes | 1.13, 1.15, 1.04 | 0.90, 1.09, 0.84 |
| Look-ups: median, 99th percentile | 1.07, 0.98 | 0.96, 0.80 |

Rewriting doubles the night and passes the limit of 0.86 N on disk, for slightly cheaper reads. Deltas stay, and idle holders flatten them.
A flattened file was then packed harder than a first night's, which is why it could take fewer bytes to read.

## Who merges

| `cat` with three deltas, over a fresh table's | CPU | Bytes |
|---|---|---|
| The holder merges, and sends plain blocks | 2.07 | 1.57 |
| The reader merges, one delta after another | 1.54 | 1.04 |
| **The reader merges the deltas with one another first** | 1.15 | 1.04 |

Packing the merged blocks would save the bytes but add to the worst CPU, so it is used only where the deltas outweigh the whole file. Otherwise a
holder sends stored blocks, and cuts each delta to their keys (`delta/layered_page.h`). Merging one delta after another cost 15 ns a key for each,
in a later night's own pass over the base too. Now a key that no delta touches takes one step. The last row is from another run than the first two, and some
of its ranges were flattened between rounds; alone, the reader's CPU on three deltas was 1.3 to 1.5 times a fresh table's. So the copy that is read is flattened at two deltas
rather than three, and the tight one at four.

## Thirty nights

The nights came 3 to 10 s apart. Each was read, and a reader's pin keeps a version for 30 s, so up to ten versions were on disk: more than real nights leave.

At first any range with over eight deltas was flattened at once, even while older versions still needed its layers. That made a second whole copy,
and the disk reached 1.05 N. Now such a range waits until those versions' pins would have lapsed. The table has the runs before and after.

| | 512 MB, 8 nodes: before | After | 1 GB, 16 nodes, one host: before | After |
|---|---|---|---|---|
| Most disk, over N | **1.05** | 0.66 | 0.53 | 0.53 |
| Fullest node over the mean | 1.15 | 1.09 | 1.29 | 1.34 |
| Last night over the second: time | 0.73 | 1.24 | **1.40** | **1.57** |
| CPU | 1.06 | 1.04 | **1.41** | 1.09 |
| Bytes | 1.13 | 1.13 | 1.18 | 1.18 |
| `cat` over a fresh table's: time | 0.97 | **1.56** | 1.12 | 1.03 |
| CPU | **1.67** | **1.31** | 1.10 | 1.14 |
| Bytes | 0.88 | 0.86 | 0.87 | 0.88 |
| Look-ups: median | 1.23 | 1.15 | 0.98 | 1.04 |
| 99th percentile | 1.26 | 1.24 | 1.01 | 1.01 |

Bold figures miss their limits: 0.86 N, and 1.3. The input grows by over a fifth in the thirty nights. In the last run, other processes took 46% of the cores
on night 30, and nights 28 and 29 took 1.03 and 1.08 times the second. The CPU of `cat` includes whatever the nodes flatten meanwhile. The times need a run on a quiet machine.

### What grows

`bench.thirty_nights` on 512 MB and 8 nodes, at a load of 30 to 300. The input itself grows 1.22 to 1.24 times, and a night's CPU with it, since every key is still sorted and hashed.
Profiles of each night showed only two other costs:

| Cost | Of a night's CPU | Outcome |
|---|---|---|
| Merging the base's deltas | About 1% | Left |
| Unpacking flattened files, which were packed with zstd level 1 | 4% | They are packed as a first night's now. `cat` moves 1.04 times a fresh table's bytes in place of 0.85, and disk peaks at 0.65 N in place of 0.63 |

| Last night over the second | Time | CPU | Bytes | `cat` | Look-ups: median | Fullest node |
|---|---|---|---|---|---|---|
| Before that change | **1.54** | **1.65** | 1.12 | 1.04 | 1.12 | 1.11 |
| After | 1.15 | 1.27 | 1.12 | 1.12 | **1.37** | 1.06 |
| After, one host | **1.57** | **1.54** | 1.18 | 1.27 | 0.90 | 1.14 |

The first guess was that deltas made those differences. But CPU seconds move with the load too: in a run during which the load fell, night 16 took 0.79 times the second's. So nights 14 to 29 were run beside a
second night of a fresh table, on the same input and cluster. Six such pairs gave 0.92, 0.94, 0.99, 1.02, 1.29 and 1.43 times the CPU. Nights that come a few seconds apart, as on
a quiet machine, leave more pinned versions and deeper deltas than these did.
