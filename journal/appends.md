# Appends

## The problem

Twenty writers got 1.2 merges a second. Each pushed last night's version out of `--keep`, and the next `submit` erased it.

## The options

| Option | Verdict |
|---|---|
| Each post is an upload, and the leader joins those that wait | Not built: two writes to the catalogue and two synced files a post |
| **Posts wait in the memory of the leader's node, and all go as one merge** | Chosen. Nothing is confirmed before that merge commits, so faults need no new handling |
| A log, and a table in memory | Not built. Readers, repairs and D would each need a second path |

The node that groups is an ordinary client of the leader, so two of them do no harm. After a group it waits a moment for the writers that it has just answered.
Otherwise they would fall into two groups that take turns.

**Only once.** A post's id is written with its commit. Ids are dropped after ten minutes, and a post may lie longer than that in a paused node's socket.
So it carries the count of commits at its first sending, and is refused if any record since then is gone. A limit on its age would have needed clocks.

## What each step gained

`python3 -m bench.appends`: 16 nodes on loopback, not pinned, 100 lines a post. Posts a second.

| Step | Machine | 20 writers | 400 writers |
|---|---|---|---|
| Groups, on the old merge | busy | 10 | 127 |
| [Bundled commands](bundled-commands.md) and bundled deltas, together | busy | 30 | 470 |
| The same code, on a table of 1 GB | quiet | 129 (80-135) | 878 (846-902) |
| [Two writes to the catalogue a group](small-merges.md), and smaller changes; 500 MB | quiet | 218 (213-227) | 1,079 (1,076-1,126) |

On a memory-backed disk the second row's code gave 126, which showed that syncs in a row were the limit.

A group writes a delta for each range that it touches, so with 8,000 ranges the rate was 38, on the busy machine. One delta for all of a holder's ranges, or the log, is the next step.

## Many ranges, and long runs

At 7,645 ranges, 20 writers got 51 posts a second, and 0.73 s at the 99th percentile. A group touched about 1,800 ranges, and cost the leader's node 0.5 s of CPU and each holder 0.17. Both profiles are flat.

| Option | Verdict |
|---|---|
| One delta for all of a holder's ranges | Not built. The leader would still have an attempt and a line of the manifest for each |
| A hidden small table beside the large one | Not built. Every reader, `-u`, parts and D would need to know of it |
| A larger cache for each thread in `malloc`; no fast bins | 157 and 107 posts a second, for 136 to 141. Not kept, since the first costs small nodes memory |
| **Tiny merges split a range only beyond about 1 GB,** once each node has a few | Chosen. A table that appends have built has few ranges. One that a night has built is not helped |

Commits then waited while a large range was rewritten, so they now merge their deltas beside that, if the node has the memory.

| `bench.appends --seconds 60 --repeats N`, on a memory-backed disk | Minutes | Posts a second | 99th percentile, s | Files | Largest node, MiB | etcd's file, MiB | A look-up, ms |
|---|---|---|---|---|---|---|---|
| Before; 3 nodes, from 200 MB | 25 | 87-166 | 0.15-0.30 | 3,700-7,000 | 62-84 | 65, from minute 10 | 0.7-1.2 |
| After; 4 nodes, from 2 MB | 26 | 186-250 | 0.18-0.58 | 850-1,170 | 40-54 | 36, from minute 20 | 0.6-1.1 |

Both tables were exact. etcd's file stops growing once the rate of commits is steady. **The 99th percentile rose for 24 minutes and then fell back,** and why is unknown. [A whole hour](timing-every-feature.md#an-hour-of-appends) was run later.

## Why a post grows dearer

On 16 nodes and 500 MB, a group touches 175 ranges, with about a dozen keys for each. The profile is flat, and a third of it is system calls. Two things grow:

- **Layers.** A new key cost a block of each. That went from 7% of the nodes' CPU to 16% within a minute.
- **Ranges, on four nodes, it seems.** A group of 400 posts is too large there to count as tiny, so it may split ranges. Files went from 900 to 2,500, and a later post of 20 writers from 7 ms to 25. Ranges were not counted, and the rule was not changed.

Most deltas add nothing between a key's neighbours in their parent. **Their edits then give its place, and no block is read.**

The machine's 32 cores had a load of 30 to 150. Four runs of each build in turns varied by half, and showed nothing. So the two ran side by side. Every table was exact.

| Turns of 20 writers, on a memory-backed disk | ms of CPU a post: before | After | Posts a second: before | After |
|---|---|---|---|---|
| 4 nodes, the first turn; four pairs | 11.5 (10.9-12.6) | 10.7 (10.3-11.6) | 122-213 | 127-214 |
| The last, after 45,000 to 60,000 posts | 15.7 (15.1-16.6) | 14.0 (12.2-14.8) | 180 (172-188) | 191 (180-197) |
| 16 nodes, the first turn; three pairs | 28.2 (24.7-31.1) | 29.1 (25.7-29.6) | 155 (154-159) | 155 (152-157) |
| The last, after about 16,000 posts | 35.5 (33.5-35.9) | 33.7 (33.7-34.5) | 144 (143-152) | 151 (145-154) |

    python3 -m bench.appends --nodes 4 --size 2M --writers 20 60 60 60 60 60 20 --seconds 30
    python3 -m bench.appends --size 500M --writers 20 400 400 400 20 --seconds 8

On four nodes it took less CPU in all 28 pairs of turns. On 16 the gain is within the noise, so **the target is still missed, and the cost still grows.**

A quiet machine then ran the second command with turns of 10 s, four times for each build in turns. Both builds passed 200 posts a second there, and the gain was again within the noise.

| Posts a second, 16 nodes | dd4b2b6e | d16af26e |
|---|---|---|
| 20 writers, the first turn | 247 (236-256) | 253 (242-259) |
| 400 writers, their third turn | 1,088 (1,026-1,132) | 1,103 (1,048-1,230) |
| 20 writers, the last turn | 228 (214-229) | 233 (219-244) |

Seen in the profiles, and not tried:

| Cost | Share of the nodes' CPU |
|---|---|
| Merging tiny deltas before commit, on both holders | 5 to 7% |
| Waiting for and waking the C library's own locks, probably `malloc`'s | 2 to 6% |
| `posix_fallocate`: a keeper's reserve grows with its log, and is allocated from its start each time. A real disk was not profiled | 1 to 3% |

## OutbackCDX

Its queries are rewritten as the CDX server's, and the lines are worded anew, so seeks, views and takedowns come with no further code.
A repeated line is stored once by `-u`. [A tester](checking-reads-and-appends.md) found that this let a token that may only append drop a table's older duplicates, which is now refused.

## An hour on real machines

[The first hour](timing-every-feature.md#an-hour-of-appends) shared one machine, reached under half the target's rate, and a post's CPU grew from 7 ms to 16-22.
**The question for real machines:** do 200 posts a second hold for an hour when each of 16 nodes has its own disk and core?
