# A smaller network layer and slice path

`net`, `exchange`, `job`, `leader` and `node` had 25,005 lines in 0.5.0, against 22,282 in 0.4.0. The network layer and the path of a slice were to give 1,300 lines and
15 constants. **They gave 16 constants and about 875 lines, so the aim for lines is missed.** All times are from a machine of 32 cores that other work kept at a load of 15 to 60.

## What went

| Commit | Lines | What | What it cost |
|---|---|---|---|
| 38f7d88 | 408 | The handshake's and the parser's stage machines, the outbox's list of pieces, a table of open calls apart from the connection, a second path for calls to the node itself, and the send window's sums for each socket | Two faults of the window, below |
| 2bea23c | 208 | A second open request for a slice on a dead link; a channel of its own for the base's slice; four ways to open a slice; the list of heads that have grown; a shuffle that the puller's own order had made idle | The origin's CPU on `urls` by heads: 6% more among 400 origins and 11% less among 16, by its ratio to the unchanged writer in two runs of `exchange_cpu`. None on `cdx` |
| 9a61483 | 123 | A second request that is answered once, a second sampler of blocks, and limits that had a twin | Not timed alone |
| aa58c73 | 67 | Frames' own checksums. Without TLS, which is only on loopback, the same records carry a checksum for a tag | There, 52 B a call in place of 20, and 10 to 16% of the rate of large messages. A damaged size now waits for more bytes or 30 s, as under TLS. A handshake takes 496 B, up from 485 |
| c41ee03 | 73 | A registry of attempts beside that of tasks | Not timed alone |

A request on a dead link used to stay open beside the one that a relay carried, and each reply was matched against both. It is now settled as lost and sent again. That happens only where the second
went before: for tails, and when the bound has plenty to spare. Otherwise it stays open, so a cut still discards nothing that cannot be paid for.

| Seconds to commit | 0.5.0 | After |
|---|---|---|
| The rig, 8 nodes, 600 MB of `urls`; median of three, with only the first three rows above and three commits to the leader | 2.30 (14.4 CPU s) | 2.23 (13.5) |
| 16 nodes at 2.5 Mbit/s, 600 MB: no fault | 44.3, 44.2 | 44.5, 44.8 |
| One node cannot reach a third of the others | 47.7, 48.5 | 48.0, 49.9 |
| Those links lose 60% of packets | 55.7, 53.6 | 51.2, 53.8 |
| They work and die by turns | 49.3, 49.5 | 49.3, 47.2 |
| 28 nodes at 8 Mbit/s, 1 GB: a deep queue; the leader's | 42.3, 43.9; 44.8, 46.6 | 42.4; 45.7 |
| 28 nodes at 4 Mbit/s, 1 GB, rolling pauses: median and range of 13 and 12 runs | 41.2 (40.6 to 47.1) | 41.5 (40.7 to 45.8) |
| The same with 2 GB: no fault; rolling pauses | 54.7; 66.7, 68.8, 68.8 | 57.3, 55.5; 73.0, 70.9, 70.8, 71.3 |
| 8 Mbit/s and 2 GB: a deep queue; the leader's. That node's keys need 68 s | | 77.9; 83.2 |

But for the first row, "After" also has other work of the same days, so a difference may not be from these changes. With 2 GB, rolling pauses cost 1.26 times the mean without, as in 0.5.0, but both times are 3% longer. The cause was not found.

An owner's thread now wakes for a batch of replies. That was meant to save thread switches, and hardly does: 48 nodes on loopback made 20,400 to 20,500 in a job, against 20,400 to 21,300.

## Two faults that the simpler window had

**A pause shrank it.** With rolling pauses the median was 42.8 s over 26 runs. The first guesses were the batched wake-ups and the lost shuffle, and putting both back changed nothing (43.0 against 41.1 s, six runs each).
A pause of the process counted as time in which the link delivered nothing, so the window fell to a fifth just when every owner was waiting. A gap of half a second now starts the period anew.

**A queue could pass for distance.** The window allows for two round trips, and took the shortest among the sockets of one look, where 0.5.0 took the shortest of a whole period.
A connection that was made through a full queue could then double it. It takes the period's again.

That was found while looking for why `deep_queues_wide` had begun to lose its leader, and was a wrong guess: the case still failed 3 of 3, and as often with 0.5.0's window put back. In its first 20 s,
at a load of 60 to 100, 0.5.0 lost the leader in 1 of 10 runs, c92848a in 2 of 4, 6bc7c7c in 7 of 8, 38f7d88 in 3 of 4, and the code with this fix in 4 of 6. The first three are before all of the above.
The cause was the job's [opening burst](deep-queues.md#the-opening-burst).

## OpenSSL's own records, again

`taskset -c 29 build/network_bench`, three runs in turns. The trial is 61aa8a3.

| | Own records (kept) | OpenSSL's |
|---|---|---|
| Heap of an idle end | 2.5 KB | 15.5 KB |
| 16 KB each way, MB/s | 646 to 678 | 580 to 648 |
| 500 KB each way, MB/s | 572 to 697 | 232 to 561 |
| Bytes of a handshake and of a call's framing | 496, 52 | 496, 52 |

Among 1,000 nodes that is 26 MB more for a node and twice that for the leader. A node of 64 MiB has 26 MiB for all of its work, so it would pass `--memory`.

## What stayed, and why

These were weighed on paper.

| Candidate | Why it stayed |
|---|---|
| One window | The receiver's stops a dozen origins from overflowing its port, and the sender's keeps heartbeats moving while it serves them all. Neither end can see the other's queue |
| Origins that remember nothing | A slice that fits one reply now never becomes a session. Heads would have to read the runs again for each round, and their ledger would have to travel |
| One interface for the slice's and the attempt's budgets | The first is the origin's and earns by the key, and the second is the owner's and reserves by the call. They share no logic |
| Pieces and packets as one mechanism | About 45 lines, for a new format of every reply |
| The relays' searches and rests | Each has a measured case in [dead-links.md](dead-links.md) |

## After a power cut

An idle connection is probed only every five minutes, so a machine that returned from a power cut answered the first call on each old connection with a reset, and the call failed.

| Option | Verdict |
|---|---|
| Probe more often, or before a call | Not built: a million connections, or a round trip before each call |
| The returning node dials everyone | Not built: a cluster that starts would make a million connections |
| **Send again what provably never arrived** | Kept. The peer's kernel had been quiet for 2 s, and answered the request's first packet with a reset |

Slices, samples and the leader's commands pay for each try from the byte bound, so they make that second try themselves. `ReturningPeer` in `silent_peer_test.cpp` fails on 0.5.0.

## A leader behind another program's queue

0.5.0 listed as a limit that leaders could then lose office repeatedly. The leader's link was clogged for 75 s, with a queue of 1, 2 or 4 s each way, on 4 and on 26 nodes, while jobs were submitted.
In seven of nine runs it stepped down once, and a node with a clear link took over within 1.1 s and stayed. In two it kept office. So nothing was changed, and `late_clog_link_*` now allow one change of leader at most.
