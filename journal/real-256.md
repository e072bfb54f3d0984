# 256 real machines, after the redesigns

## The questions

One machine cannot answer these, since its 256 processes share 32 cores, one page cache and free calls.

1. Does a first night of 3 GB a machine, read from disk, now keep links of 100 Mbit/s busy?
2. With bundled commands, what is left of a small night's 12 s when a call costs a millisecond?
3. Do look-ups grow with the machines, now that none reaches the leader?

## Nights

One set of machines, each with one core, 100 Mbit/s and 3 GB of uncached URLs. One run each, in this order. Times are the jobs' own, in seconds.

| Commit | First night | Mirrored | A merge of 0.1% | Of 2% |
|---|---|---|---|---|
| 6f637a61 | 111 | 174 | 4.5, 4.3 | 16.1 |
| Release 0.7.0 | 82 | 139 | 9.6 | 12.1 |
| 341cfb16 | 83.6 | 147 | 4.0, 4.2 | 15.7 |

Both new tables were read back by all machines at once: count, digest, order and D were exact. That of 0.7.0 was not read.

- **The first run lost to one slow machine.** Its sort ran below its own merges, and every range waited for it. The rig's equal cores never showed that.
  [The fix](sending-while-sorting.md) gained 27 s, together with quicker reading.
- **The overlap gained nothing here.** The slowest machine has read its input at 13 s, by when 0.7.0 has sorted too. The exchange then takes 70 s for 51 s of link time.
- **The leader is no longer what a small night waits for.** It has 7 to 8 more messages for each node than others do. A night of 2% waits for its holders' cores, at about 8 µs a key.

## Look-ups

Each machine asks its own node, over HTTPS, for the closest captures in a table of 1 GB, for 10 s. The load runs on the node's one core.

| A second | 6f637a61 | d94d2d03, which keeps popular pages on the node that is asked |
|---|---|---|
| Even traffic, four clients a node | 106,000; 0.03% took over 5 s | 129,000 |
| Zipf's law, four clients a node | not run | 223,000; on a median node 2.6 ms, and 33 ms at the 99th percentile |
| Zipf's law, 115,000 offered | 44,000; 2% took over 5 s | all |

The first column's checker called some answers wrong. It misread the generator's impossible times, such as minute 93, which explained all 208 URLs that it printed.
With that mended, the second column had no wrong or failed answer. Why the first had time-outs under even traffic is unknown.

## Beside it, on the rig

Release 0.7.0 and 827bb870 in turns; [the manual](../docs/performance.md) has the table. URLs take 95 s of CPU to commit, where 0.7.0 takes 80.
On fast links 0.7.0 fell back to a cheaper code and sent half as many bytes again, and it packed tightly only after the commit.
Now a URL is still packed twice and unpacked twice before commit. The vector model has not made up for that on these AMD cores, and was tuned only on Intel's.

## What to try next

1. Profile on AMD. Then take one of the four passes through the model off the path to commit.
2. Hide the reading: pack and send while the slowest machine still reads.
3. Let a holder skip a block's untouched rows, and apply ranges while it fetches others.
