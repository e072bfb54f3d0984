# One measure of each machine's speed

## The problem

Release 0.9.0 had [a rule for each sign of a straggler](stragglers.md): a long queue, a late sort, and an origin that half of the owners named. An owner named one only if no other was late, and at most one node in 16 was replaced.
So two slow machines defeated it, and what a job had learnt was lost to the mirror.

## The measure

Every range needs every origin, so a slow core, disk or link all show as slices that owners wait for. Each heartbeat names one late origin at random. A node that is named far more often than chance explains, for two periods, is *behind*.
It then sends all that it can, so its *speed* is its rate over the best that the median node has lately shown. `src/job/scheduling/speeds.h` keeps it in the leader. It outlasts the job, and doubles every two minutes, since a node that is given nothing cannot show that it has recovered.

| It decides | By |
|---|---|
| Shared splits | A stretch in proportion to speed, and none below a third |
| Ranges | None while a node is behind. Otherwise as many as it would finish in time |
| Replacing origins | All together whose slowness has cost 2.5 s, if others would send the rest clearly sooner and the bound can pay |
| Recovery files and copies | The quickest first |

Two other signs are left. A late reader gets [no ranges until it has sorted](planning-early.md#on-500-machines), since no speed is known that early. Races go by the pace at which an owner finishes ranges, which starts from its speed.

| Option | Verdict |
|---|---|
| The rate alone | A node that is asked for little looks slow |
| Lower a node's speed for as long as it is waited for | Not built. One that started late is waited for all through the job, at full speed |
| Origins time their own queues | Not built. It misses a slow link, whose queue is in the switch |
| **The rate, while others wait** | Kept |

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| Five links at half speed were not seen, and then seemed to be at 75% | Calls to them filled the owners' windows, so the sound nodes never showed their speed | Owners [go on with the origins that answer](gathering-slices.md). The five then measured 53 to 58% |
| Two sound nodes were replaced in a job of few, large ranges | Two bad seconds on a thin link | Slowness must have cost 2.5 s |
| With two slow links, 70 MB were sent again, and the job took 43.3 s | Open ranges were priced as if they had all slices of the slow origins, so keeping them seemed too dear | They are priced by what those have sent: 1 to 2 MB, and 37 s |
| A node at a third of a core kept getting ranges | Its rate was near 75% of the usual, where speeds count as equal | Being behind is enough |

## Figures

    sudo python3 -m bench.fault_timing --input DIR --mbit 10 two-slow-links five-half-links lose-rack

Seconds to commit, for 2 GB of shared URL-like keys on 16 nodes at 10 Mbit/s. These are single runs on a shared machine at a load of 20 to 150, with every output checked. The limit is the time that the bytes which were not repeated need on the links that are left.
It leaves out work that a loss forces, so it is too low for the lost racks. The nodes' new way of pulling slices is in the last column too.

| | Limit | 0.9.0 | The measure alone | With kept slices |
|---|---|---|---|---|
| No fault | 24 | 33.6 | | 32.2 |
| Two links are ten times slower | 27 | 96.9 | 52.4 | 36.9, 37.7 |
| Three | 29 | 379 | | 42.9 |
| Five are half as fast | 28 | 54.2 | 55.1 | 43.6 |
| Two are slow, then recover, and two others slow down | 27 | 263 | | 46.5, 48.9, 50.9, 72.9 |
| Two slow links and a slow core | 27 | | | 40.2 |
| A node with its own files restarts early, after 5 s | 28 | 36.7 | | 36.1 |
| A rack of four is lost halfway | 29 | 51.3 | | 50.9 |
| The same under a dataset | 29 | | | 62.3 |
| One node runs a twentieth of the time, at 25 Mbit/s; on its own files | 9.5 | | | 15.7; 24.2 |
| 0.6 GB of short prefixes and random tails: one link is ten times slower | 22 | | | 39.6 |
| The same, and a rack is lost halfway | 26 | | | 58.8 |

The run of 72.9 s had 30 races, and its logs were not kept. A slow disk has not been timed. Only the two slow links and the dataset have run since slow origins are priced by what they have sent.

## Keys that lie together stay there

If the samples show that sources differ, the leader asks each origin for 16 keys a range, and a range goes to the node that has most of it, up to 1.25 shares a node. Its recovery file would have nearly all of its keys. So with no racks the segment is copied
to a partner, which is the mirror too. With racks the recovery file stays in the rack, and the mirror crosses after the commit.

| 1.5 GB, 97% in order across 16 nodes | Just before this change | With it |
|---|---|---|
| One switch: commit; mirrored | 29.4; 47.0 s | 24.0; 24.2 s |
| Two racks with 5 Mbit/s between them: commit | 233 s | 33.2 s |
| Sorting bytes | 310 MB | 17 MB |

The last 10 s between the racks are ranges that wait for a few stray keys. Races were the first guess, but the time was the same without them. Probably the owners' windows overflow the thin link's queue.
A new leader does not ask again, and hands the rest out as for shuffled keys.
