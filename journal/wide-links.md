# Full links on real machines

## The questions

On 256 machines the exchange took 70 s for 51 s of link time, and the mirror, a plain copy, took 63 s. The rig's equal cores and free packets show neither.

1. In the exchange, do links wait for cores, for the window, or for ranges?
2. Is the mirror slow on every link, or long on a few?

Sixty-four machines are the fewest that get a wide cluster's packets and a leader without ranges, so they come first.

Then 256 and 1,000 machines must say what no fewer can:

3. How long do a first night and small nights take there, with this release's passes?
4. Is a table of 3 TB exact when all machines read it at once, and again after one is destroyed in the middle of a night?

No more than 500 machines could be had, so those get these questions, with 1.5 TB.

All figures are single runs on machines of one core at 100 Mbit/s, with uncached URLs. Their traffic goes through tunnels that use the same core, and their processors differ by up to a factor of two.

## The roofline

For a machine with 3 GB:

| | To commit | The mirror |
|---|---|---|
| Link | 635 MB each way: 51 s | 585 MB: 47 s |
| Core: the process | 35 s on a median machine until mirrored; 47 s on slow ones | A tenth of the core |
| Core: the tunnel, and what the host takes | A fifth, while the link is full | The same |
| Disk | Reads the input, spills most of it, and writes 1.2 GB. Cores wait for it under 7% of the time | Writes and reads back 585 MB |

No key leaves a machine before it has read all of its input, which takes a median one 5 to 11 s and the slowest 10 to 26. Its link then needs all 51 s.
So this design cannot commit before about 61 s, or be mirrored before 108. **The targets of 55 and 90 s need fewer bytes**: the links alone take 98 s.

## Sixty-four machines

A first night took 78 s: 11 to read and plan, 61 at 83 Mbit/s, and 6 for the last ranges and the commit. Senders sent 6 Mbit/s more than arrived.
One machine in ten had no idle time for the first 50 s, and often received only 60 Mbit/s. The others cannot make up for that, since their links end at 100.

The variants are in commit 3c2e2d0d. With a *ring*, an owner calls its origins strictly in turn, starting after itself. A model of the queues gave that up to 7% with a small window.

| Mbit/s, received and sent | 1 GB each | 3 GB each |
|---|---|---|
| As it is: pieces of 128 KB, a window of 80 ms | 80.7, 83.1 | 82.3, 88.6 |
| A window of 200 ms, five ranges at once, and shares within 8% | | 80.1, 99.5 |
| A ring | 82.1, 84.0 | |
| A ring, and CUBIC for BBR | 82.3, 83.8 | |
| A ring, 55 ms, five ranges | | 77, 82 |
| Pieces of 59 KB, five ranges; with a ring | | 83, 90; 81, 89 |
| Pieces of 59 KB, 50 ms, CUBIC; with a ring | 83.6, 83.9; 82.9, 83.0 | |
| That ring with 80 ms; with 120 ms | 83.7, 85.1; 83.0, 87.9 | |
| That ring with pieces of 30 KB | 80.1, 80.1, and cores 8% idle | |

**None was kept.** A larger window is lost in the queue in front of the owner, and a smaller one leaves gaps. Small pieces lose less, but take a tenth of the core, which the slow machines lack.
The earlier guess that more ranges at once would help was wrong.

## The mirror

It was slow on every link, and then long on a few. Steady, it carried 86 Mbit/s, with three copies of two pages each under way. It reaches that 3 s after the commit.
The last 8 s belong to the quick machines, which own up to a tenth more than the mean.

| Three copies at once, 1 GB each | Mbit/s | Seconds |
|---|---|---|
| Two pages of 128 KB, three runs | 86.2 to 86.8 | 20.3 to 22.3 |
| Three of them, with BBR; with CUBIC | 79.6; 85.7 | 23.4; 21.1 |
| **Four of 59 KB** | 89.9 | 20.6 |
| Six of them | 85.9 | 22.5 |
| Five copies of three | 88.1 | 23.4 |

The last three rows had CUBIC, and no longer prefer the partner that has the recovery file, which saves nothing now that the mirror is a plain copy. Those were not timed apart.
Pages of 56 KiB were kept. Wider clusters then carried 91 to 93 Mbit/s, but the end takes most of the gain back: 61 s on 256 machines, for 63.

## 256 and 500 machines

| Seconds, by the job's clock | 256, at b030b3f0 | 500, at 36445b8e |
|---|---|---|
| The plan is out; the slowest has read | 11.3; 22 | 18.5; 26 |
| Mbit/s in the exchange | 74 | 71 |
| First night; mirrored | 83.9; 145 | 101.8; 167 |
| A merge of 0.1% | 4.6, 4.6 | 6.2 |
| A merge of 2% | 12.5 | 14.2 |
| A median process's CPU in those merges | 1.0; 5.6 | 1.0; 5.5 |
| Another 2%, from a dataset, with a machine destroyed | | 75.4 |

The client waited 1 to 2 s longer for each, and 3 s for the last. That time was not traced. **All targets of time are missed.**

**The tables were exact.** All machines read them at once, in a little over two minutes, and no read failed. A separate program's count, bytes and digest equalled the input's, the keys were in order, and D equalled the report's.
That held for 7.9 billion keys on 256 machines, for 15.4 billion on 500, and for 15.7 billion after the loss.

The machine was destroyed 7 to 17 s into its night, and declared lost at 18 s. The rest is probably the copying of its 1.2 GB from three or four partners, since a delta waits until its base has a second holder. No counters were kept from that minute.

Planning at half of the input hardly shortened the first night. The slowest machine's half takes longer than a median one's whole, and its keys then hold up the first ranges.
On 500 machines the links also idle for the last 6 s before the commit.

## The last build on 256 machines

1,000 machines were asked for once more, and again no more than 500 were on offer. So **W4 was never run**. The 500 above already miss its 70 and 10 s.

This is commit ee3a2175 on 256 other machines, with 768 GB from `prefixsort gen urls`. A machine sent 406 MB to commit, where the runs above sent 635, and had more keys.
So the two sets of times do not compare builds, and no other build had a first night here.

| Seconds, by the job's clock | Each run | Target | Link time | A median process's CPU | Median and last holder done |
|---|---|---|---|---|---|
| First night | 89.8 | 55 | 32 | 43 | 87, 90 |
| Mirrored | 136.9 | 90 | 29 more | | |
| A merge of 0.1% | 6.6, 6.9, 5.1 | 4 | 0.1 | 1.3 | 3.2 to 3.9, and 4.6 to 6.6 |
| A merge of 2% | 15.2, 16.1, 17.1 | 6 | 1.5 | 6.6, 7.4, 8.3 | 10.3 to 11.3, and 14.8 to 16.7 |

**All four targets are missed.** Each machine's counters, taken every second, show why:

- **The first night waits for readers, and then for cores.** A median machine had read in 10 s and the slowest in 21, and the plan was out at 23. From 25 to 60 s the median core had no idle time, and links sent 15 to 73 Mbit/s.
  With the tunnel and the host's share, a core was busy for about 70 s, which is itself above the target.
- **The mirror** carried over 85 Mbit/s for 30 of its 47 s. The last 12 s belong to a few senders: the fullest machine had received 544 MB, and a median one 424.
- **0.1% waits for the slowest machines.** Listing and planning take 1.0 to 1.4 s. A median holder is done within the target, and the last one 1.4 to 2.7 s later. Cores are 70% idle.
- **2% needs more CPU than the target allows**, at 9 to 11 µs a new key, and more with each night. The slowest holder then ends 5 s after the median.

The leader had 10 to 11 more messages for each node than a median node at 0.1%, and 12 to 13 at 2%, for a target of 10. Its core was 46 to 63% idle, for a target of half.
The client waited 1.2 to 2.3 s longer than the job's clock shows. Under 0.1 s of that came before the job, and the rest [after its verdict](bundled-commands.md).

Fifteen more merges [compared two exchanges](two-hops.md#on-256-machines). All machines then read the table at once: 10.8 billion keys, with the input's count, bytes and digest, in order, and with the report's D.

One more 2% came from a dataset. A machine was destroyed 5 to 7 s into that night and declared lost at 13 s, and the job committed at 38.6 s. The last holder had finished at 23 s, and the cluster was nearly idle from then on.
That fits the wait for a second copy of the lost bases, but it was not traced. The other 255 machines read 11.0 billion keys back, and they were exact.

## What to try next

1. Keep ranges away from a machine that read slowly. The slowest of 256 was given five while it still sorted, and four of their merges took 16 to 21 s.
2. Let a night commit while a lost machine's bases are still being copied.
3. Mirror from the fullest machines first, at a larger share of their partners' links.
