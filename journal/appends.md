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

**They do, but not from 20 writers.** These were one-core VMs with TLS, whose traffic goes through tunnels with a round trip of 2 ms or more. The host took up to a third of a core away.
Flat out for a minute, 20 writers got 118 posts a second, with 0.40 s at the 99th percentile, and 64 got 251. So the hour had 120:

    python3 -m bench.soak CLUSTER_FILE --rate 202 --writers 120

The table grew from 2 MB to 6.6 GB. The lines are ever newer captures of 20 MB of URLs, so they pack unusually well. A line of each confirmed post was looked up at once on another node.
**The build was that of b06ccb37,** so it has the first change below and the one that was reverted, and lacks the other two.

| Minutes | Posts a second | 99th percentile, s | Nodes' CPU a post, ms | Files | Largest node, MiB | etcd's file, MiB | Median look-up, ms: a new line | An older one |
|---|---|---|---|---|---|---|---|---|
| 1-10 | 201-203 | 0.44-0.75 | 10.9-12.5 | 3,146-4,501 | 77-123 | 1-22 | 12-17 | 6-12 |
| 11-20 | 202 | 0.39-0.78 | 11.2-13.5 | 3,489-4,664 | 98-122 | 22-28 | 11-17 | 5-7 |
| 21-30 | 201-203 | 0.43-0.60 | 12.1-13.2 | 3,438-4,218 | 101-127 | 28-30 | 12-14 | 5-7 |
| 31-41 | 201-203 | 0.54-0.86 | 11.5-13.5 | 3,394-4,836 | 98-125 | 30 | 12-14 | 6-8 |
| 42-50 | 201-203 | 0.47-0.78 | 11.1-12.6 | 3,284-3,894 | 100-106 | 30 | 12-15 | 6-7 |
| 51-57 | 201-203 | 0.47-1.01 | 10.6-12.6 | 3,504-4,103 | 103-108 | 30 | 12-17 | 6-7 |

**In minute 58 a keeper's VM was lost for good,** unplanned and for an unknown reason. Its node had 85 MiB when last seen, and its figures are missing from minute 42 on. No request had failed until then.
The longest post then waited 6.3 s, and the last three minutes had 188, 200 and 187 a second. The script had no timeout, so that node's eight writers and soon all readers hung on it,
and the last 24,000 posts were not looked up at once.

The whole table was then compared with the sorted record, line by line. It had each line of the 725,446 confirmed posts once. Its only other lines were four whole posts, whose writers were still waiting for the lost node.

### What was wrong

| Finding | Change | Its own gain |
|---|---|---|
| Pieces of a split range kept its holders, and a table in use is never rebalanced. From 9 KB on 16 nodes, one machine had all 13 ranges and another 11. A first try at the hour was ended after nine minutes, with six nodes empty | Until there are two ranges a node, a small range's pieces get new owners | 14 ranges on 12 machines, none with over four. On the VMs, with 100 and 120 writers, minute 9's median wait went from 0.39 s to 0.28 |
| **The first `submit`'s version is kept through all appends, and held up every rewrite of its files.** So layers piled up, and half of the CPU went to finding new keys' places | A version no longer counts once the range has three times its keys | 10.6-10.9 ms a post in minutes 6 to 8, for 11.3-13.4; one pair on four nodes, side by side |
| A group of 20 posts gives nine samples, and a cut needs two in one range. So the table stopped at 14 ranges, and a lone writer's at one | Every 64th append is planned from all of its keys | Ten writers on eight nodes get 25 to 27 ranges. Its cost was not timed |
| Each delta has earlier captures of a new key's URL, so each costs a block | "Place a new capture by the last key before the base's next one", b06ccb37 | **Reverted.** 17.6 ms for 12.5 in minute 10, since wide gaps made it reload edits. With rewrites it changed nothing |

The guesses at the end of the last section were not the cause, and stay untried.

The final code ran for 40 minutes on one busy machine: `bench.appends --nodes 4 --size 2M --writers 100 --seconds 60 --repeats 40 --rate 203`. Its table was exact.

| Minutes | Posts a second | Cores busy | Files | Largest node, MiB | A look-up, ms |
|---|---|---|---|---|---|
| 1-10 | 202 | 1.3-1.7 | 808-1,120 | 55-108 | 0.6-1.0 |
| 11-20 | 202-203 | 1.4-2.1 | 860-1,171 | 61-97 | 0.6-2.6 |
| 21-30 | 202-203 | 1.4-2.2 | 904-1,069 | 64-103 | 0.7-1.1 |
| 31-40 | 133-202 | 1.0-1.6 | 924-1,064 | 66-86 | 0.5-1.0 |

The rate fell at the end though a post's CPU did not rise. The machine's load was 210 just after. The same code also stayed exact in three runs of `bench.soak` from 9 KB on eight nodes, with 61 kills and pauses in all.

**Left open.** A range's size is estimated in hundredths of the mean, so one that gets all of a large table's posts grows unnoticed. In `KnownIssueARangeThatOnlyTinyMergesHaveGrownIsSplit` it reaches 30 times the others' size,
and with its true weight it is split. The manifest's bytes cannot simply replace the estimate: they count every duplicate, so a range of one hot key would be cut each night. Finer weights were not tried.

By reading the code, a new node also gets nothing of a table until its appends pause.
