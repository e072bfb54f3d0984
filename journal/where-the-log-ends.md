# How a read learns where the log ends

## The problem

No read may miss a post that was confirmed before it began, and reads go on with no leader. Today a commit recalls every reading node's [lease](read-leases.md) first. With [a log](the-log.md) there are hundreds of commits a second, so either posts or reads must pay for that promise each time.

## The designs

| | A post | A look-up |
|---|---|---|
| **Recall all** | Calls every node that has a lease, which lasts 3.5 s among 500 | Asks nobody |
| **Recall holders** | Calls only the holders of its lines. The call brings the lines | Asks nobody |
| **Ask the keepers** | Calls no reader | Its holder asks a quorum for the end, and then the leader for the lines. Look-ups that wait together share that |
| **Ask the leader** | Calls no reader | Its holder asks once, and the answer brings the lines. The keepers are asked only if the leader is 40 ms late |
| **Either, by use** (chosen) | Calls those of its holders that have a lease | As "ask the leader", but a holder that is read more often than written takes a lease of 100 ms |

All five are in "Build a replicated log for posts, with rival ways for reads to find its end" (201bfab5), behind `--design` of `bench/log_end_bench`. The two that recall got their leases from the leader there, and told readers before the commit, which costs the same calls as afterwards.

## Among 500 nodes

200 posts a second of 100 CDXJ lines, and 5,000 look-ups, on a table with three copies. Popularity is uneven, and one look-up in twenty had to find the post that was confirmed last. None was stale. A look-up's wait is what the design *adds* at its holder.

**On the real network layer,** with TLS: 500 endpoints in one process, on eight cores of a quiet machine, in a namespace whose loopback has an MTU of 1,500. The keepers are stand-ins that sync. Medians of three runs, with the worst in brackets. Times are in ms.

| | Post: median | 99% | Look-up: median | 99% | Cores: all | Leader's thread | Longest post once a holder is lost |
|---|---|---|---|---|---|---|---|
| Recall all | 129 (137) | 199 | 0.00 | 9.4 | 2.9 | **1.00** | 3,905 (3,929) |
| Recall holders | 100 (100) | 170 | 0.00 | 9.7 | 3.0 | **1.00** | 3,856 (3,951) |
| Ask the keepers | 5.9 (6.6) | 13 | 0.74 | 3.0 | 4.0 | 0.63 | 22 (22) |
| Ask the leader | 5.7 (5.9) | 15 | 0.35 | 3.7 | 1.9 | 0.56 | 15 (16) |
| Either, by use | 5.8 (6.0) | 11 | 0.30 | 1.8 | 1.8 | 0.53 | 111 (112) |
| The same, as it is now | 4.2 (4.4) | 8.5 | 0.29 | 1.6 | 1.8 | 0.50 | 101 (101) |

Asking the keepers took 2.1 cores more than asking the leader, or 0.42 ms of CPU a look-up. A whole look-up should take 0.15.

**Simulated,** with a core for each node, 15 µs at each end of a message, 0.5 ms a sync, 1 Gbit/s and a round trip of 2 ms. One run each, since they repeat exactly.

| | Post: median | 99% | Look-up: median | 99% | Calls a second | Longest post once a holder is lost |
|---|---|---|---|---|---|---|
| Recall all | 80 | 90 | 0.0 | 2.9 | 31,100 | 3,798 |
| Recall holders | 47 | 75 | 0.0 | 5.7 | 30,700 | 3,777 |
| Ask the keepers | 9.8 | 15 | 4.3 | 5.8 | 36,400 | 17 |
| Ask the leader | 9.7 | 15 | 2.1 | 4.1 | 7,300 | 17 |
| Either, by use | 11.8 | 17 | 2.1 | 3.9 | 7,100 | 95 |

## Among few

Simulated with a round trip of 0.2 ms. Each cell is a post's median, a look-up's median, and the cores that messages take.

| | 32 nodes, 5,000 look-ups a second | 4 nodes, 8,000 |
|---|---|---|
| Recall all, or holders | 4.9 ms, 0.00 ms, 0.62 | 4.0 ms, 0.00 ms, 0.26 |
| Ask the keepers | 2.8, 0.63, 2.23 | 2.8, 0.45, 1.85 |
| Ask the leader | 2.8, 0.32, 0.56 | 2.7, 0.38, 0.59 |
| Either, by use | 3.5, 0.26, 0.54 | 4.0, 0.00, 0.26 |

So recalls win where look-ups outnumber groups on a node, and questions win elsewhere. The chosen design lets each holder take the cheaper, and used no more CPU than any other at all three sizes. Its price against always asking is a round trip for a post that touches a lessee, and 0.1 s once when a lessee is lost.

## With no leader

A holder then asks a quorum of the keepers for each batch of look-ups. Among 500 on the real network that took 3.5 cores, with a median of 0.45 ms, and no look-up failed.
The two that recall did the same here once their leases had ended.
In the first five seconds the slowest 1% waited 400 ms (418), and the slowest of all 479 (529). All holders dialled six keepers at once, and read the last second of the log. "Ask the keepers" had those connections, and its 1% waited 107 ms. In the product, the polls for read leases should keep them open. Simulated, the longest wait was 57 ms.

Leases from the keepers would make that case free. They were not built for the log: a keeper could grant one between a group's push and its commit, and the leader would learn of it too late.

## Why it is safe

A post is committed at the moment when a quorum of the keepers has its record. A read needs a *horizon*, beyond which nothing of its span had been committed when it began.

- The leader names one only while no successor can have taken office. It counts all that it may have begun to commit.
- It begins a commit only once each lessee of those lines has heard of them, or that lease has ended. A new leader commits nothing for one lease.
- The keepers' answers give two ends: what a quorum has, and what no quorum can have passed.

A holder may thus have lines whose fate it does not know. A read waits only if its own span has one, before its horizon. So no commit has to be announced, and a slow disk holds up hardly any reads. Reads see only what is committed, so none goes back behind another.

## Wrong guesses

- **That calling only a post's holders would be enough.** 100 lines with three copies touch about 225 of 500 nodes, so the leader's core was as full as before.
- **That the horizon could be the last group that was written.** A look-up of a line in a group that waited for a lost lessee then waited too, for the whole lease. It is now the last group that is cleared.
- **The first real run gave every design 50 ms a post.** That was [the network's throttle](wiring-in-the-log.md#traps), on a loopback with 64 KB segments.
- **That followers should wait longer for a leader that is only busy,** lest all read the log: "Let followers wait longer for a leader that is busy". With the leader's link full it made the median look-up 258 ms in place of 2, and was reverted. The simulation does not count what reading costs the replicas, so that is not settled.

## Left

**The leader's link is the limit.** It sends each post to three replicas, packed, and each line to three holders, unpacked: 1.4 Mbit a post. Simulated at 100 Mbit/s, 50 posts a second took 18 ms and 70 took 300. None of these ways out was tried:

- Feed only the holder that a range's look-ups go to. The others read the log when they are needed.
- Pack the news. An answer has about four lines, and zstd makes 0.47 of those, or 0.32 of 120. That costs the leader's thread.
- Let the replicas feed the holders, and the leader only say the end.

If the leader dies within a commit, and a keeper is down too, the rest may not be able to tell whether it stands. Look-ups of that group's lines then wait for the next leader.
