# Gathering slices

## The problem

At full size, links were half empty for 40 s while all sorting ran ahead ([where-the-time-goes.md](where-the-time-goes.md)). An attempt at a range held one of about five workers from its first call to its last write.
So the link waited whenever those five did: for one slow origin, or for a core to merge on. Even a slice's next packet was asked for by that worker, which has the lowest priority.
An attempt also needed all sources before it began, and ended with any one of them.

Apart from that, links never filled: 80 Mbit/s of 100 among 64 or 500 machines, and 8 of 10 among 16 nodes.

Unless a row says otherwise, figures are single runs of `bench.rig` with `--mirror never`, on a machine with a load of 60 to 120 on 32 cores. Each output was checked. The *limit* is the job's bytes at the links' full rate.

## The design

An attempt now has two parts. One thread a job, the `Gatherer`, takes the first replies of all attempts: whole slices, or else first heads. It keeps them packed, in half of the spill buffers' memory and then on disk.
Only an attempt that has them all, of a complete set of sources, gets a worker. The network's thread asks for a reply's next packet.

| How the leader asks for that | Verdict |
|---|---|
| A `Gather` command with funds of its own, and `RunRange` later | Not built. Slices that no attempt has asked for need their own place in the byte budget, in audits and in a change of leader |
| `Gather` opens the range's attempt, and `RunRange` lets it merge | Not built. The budget stays as it is, but the leader has two states for an attempt, each merge waits for a round trip, and a failure waits for its command |
| **`RunRange` comes early, and `SetSources` changes the sources of open attempts** | Chosen. An attempt has one command and one outcome, and merges by itself |

| Case | Rule |
|---|---|
| A source is dropped | Its keys pay only once. So the attempt gets what that source had sent from the leader's surplus, before it asks a new source |
| An origin loses a session in mid-reply | That slice alone is asked for again, from the allowance |
| Ranges are split after the plan | Owners and origins match ranges by their bounds. Only the attempts at split ranges end |
| The node has room for more ranges | It counts an attempt as waiting once half of its origins have answered or are late, and while it waits for its merge. It counts none once kept slices exceed the disk's free room |
| A write of kept slices fails | The attempt ends with the disk's error. Origins still have every key |
| Slices go by heads | Each keeps a session at its origin, so no more ranges are open than before. The session no longer holds the tails, which are read again |

Tails cannot be fetched ahead: they count as replication only once the order is final. So with CDX lines, a late source still idles the links for four fifths of the bytes.

Stopped attempts used to leave their whole slices to the next. That is deleted; its last commit is 1a5fa47a, "Let jobs take turns at an owner's window".

## Why links were not full

With k calls open to origins chosen at random, about one origin in k + 1 has none. That fits all that was seen: 3.5 calls at 10 Mbit/s gave 0.8 of the link, and seven at full size give 0.88 of the 91 Mbit/s that the mirror gets.

| 16 nodes at 10 Mbit/s, 2 GB of URLs | Calls open | Seconds over the limit | Segments sent again |
|---|---|---|---|
| 0.9.0, with pieces of 32 KB | 3.5 | 1.48 | 805 |
| A larger window | 8; 11 | 1.37; 1.32 | 2,204; 3,782 |
| That, with each connection paced at 0.08; at 0.12 of the link | 16 | 1.34; 1.30 | 2,830; 4,972 |
| That, with send buffers of 8; of 16 KB | 16 | 1.29; 1.29 | 6,556; 6,868 |
| Pieces of 16 KB | 10; 13 | 1.34; 1.32 | 3,204; 6,124 |
| Pieces of 8 KB | 19 | 1.26 | 3,909 |
| Pieces of 4 KB | 30 | 1.27 | 3,115 |
| **Pieces of 8 KB, for recovery files too** | 19 | **1.24** | 1,523 |

On a fresh seed, three runs in turns took 21.66 to 21.74 s, and 0.9.0 took 25.47 to 26.08. That is **1.25 against 1.49** times the limit, for 0.5% more bytes.
Headers and acknowledgements take about 0.08 of the limit, and the read and the plan 0.06.

**The wrong guess** was that few long streams would do better than many short calls, with TCP to smooth them. The mirror's streams are fast because each node has one partner, not because they are long.
Between random pairs, long streams collide as short ones do, and they would also deliver each range's last slice later.

**The pieces nearly broke the byte bound.** The proof's test was given 1.5% for a call each 8 KB, and passed. But a packet of just over 16 KB takes three such calls, or 2%, and the shortest heads then overspend by a tenth of a byte each.
Heads now come in pieces of up to 12 KB, and the test works out the worst packet itself.

Among 64 nodes or more, smaller pieces cost too much of the core. Three other cures were tried:

| | 48 nodes at 10 Mbit/s | 24 nodes, with several pieces a slice | 64 real machines at 100 Mbit/s | Kept |
|---|---|---|---|---|
| None | 16.25 s | 24.36 s | 81.6 Mbit/s | |
| An origin that answers quickly is asked again, even for a later range | 15.05 s | 23.73 s | 81.7 | Yes: it costs nothing |
| That, and a slow one is passed over for a while | | 24.18 s | | No |
| The first, and a window of 120 ms in place of 80 | At 20 Mbit/s: 3% more on the links, and 8.43 s against 8.08 | | 84.0, but no sooner done | No |
| The first, and pieces of half the size | | | 85.8, for 9 points of the core | No: at full size the core is the nearer limit |

The first cure gains nothing on real machines, and we do not know why. One guess is that a call's time there says more about TCP's slow start and the origin's scheduler than about its link. [full-size-rig.md](full-size-rig.md) has those runs.

At 100 Mbit/s among 12 nodes the window was already right. With 5 GB of CDX lines, 24 or 32 calls in place of 16 took 7.10 and 6.33 s against 6.17, and pieces of 16 or 8 KB took 6.17 and 6.29.

With all of these changes, and the leader's early plan, 12 nodes at 100 Mbit/s and 6 GB took these times over the limit, in three turns. The aim of 1.15 is missed.

| | 0.9.0 | Now |
|---|---|---|
| URLs | 1.42, 1.50, 1.77 | 1.39, 1.43, 1.66 |
| CDX lines | 1.50, 1.50, 1.41 | 1.41, 1.41, 1.41 |

## What each change gained

| Change | By itself |
|---|---|
| Gathering, with the leader of 0.9.0 (3d4497a9, "Gather slices for all open ranges without a worker") | 12 nodes, CDX lines: 6.72 to 6.40 s. Its main gain needs the leader to plan early and hand out more ranges |
| Small pieces on thin links | 1.48 to 1.24 times the limit, with gathering |
| Jobs take turns at the window | A job of 20,000 lines beside that first night: 13.1 to 8.2 s, and 8.5 with 0.9.0. Its range now takes 0.9 s. The rest seems to be round trips through full queues: such a job takes 1.9 s to start |
| Kept packets are cut to the size of a spill chunk | Not timed, as it needs hundreds of origins. By the limits' arithmetic, a range at full size needed 97 MB to merge packed, had 50, and could borrow none while the sort ran, so it was unpacked in full. It now needs 32 |
| Control traffic and look-ups pass keys at a full send window | Not timed. It matters only on a node whose own link is the slowest, where a reply of over one packet waited a turn of all peers |

**Asking for the next packet at once had a catch.** Calls to the node itself skipped the check for room, so a long slice of its own could pile up in memory. Reading the code found it; no test of memory had.

**Priorities of threads were left alone.** Serving already goes before merging, and a sort that is a sixteenth of the ranges ahead pauses for merges. With gathering, links carry 86 to 91 Mbit/s on the full-size rig while cores are 97% busy.
The network's thread takes 15% of a node's CPU there, nearly all in the kernel, and copies under 1%.

## On 500 machines

One first night of 3 TB had about 17,700 ranges, so a slice was one call of about 60 KB. From the owners' logs:

- A usual owner had six to eleven ranges open, and links carried 72 to 77 Mbit/s from second 41 to 142. Cores were 96% busy at first, and 75% at the end of that.
- From second 120 to 150, ranges were begun at half the earlier rate, though an owner that we looked at had only four open. A quarter of all ranges, the small ones, began after second 150.
- The three slowest sorts ended at 156 to 166 s. Three slow nodes that we looked at owned four to six ranges each. Merging beside a sort gets about a fifth of the core, by the threads' priorities, and one such range was the job's last.

So gathering did not keep the links busy while the slowest origins sorted: it had run out of ranges to gather.

## What stands in the way

- **Each slice is a call of its own,** however small. Only prepaid attempts share calls, since an origin may leave a request unanswered and keys pay for it only once.
  A fee from the allowance would cover that, and the origin would have to answer those slices of a call that are sorted. By estimate that saves a quarter of the calls at full size, on the slowest origins too. It was not built.
- **Links idle while the input is read:** 0.9 s of 6.2 for CDX lines at 100 Mbit/s. After that they carry 92 Mbit/s. So 1.15 times the limit needs a first stage that is sent during the read.
- **Random pairs.** A schedule in which owners move round the origins in step would fill the links with few calls. It needs a shared pace, which slow machines break.
- **Pieces could follow the core:** half the size while merges keep up, which is worth 2 to 5% on 64 machines.
- **An attempt that is ordering heads ends if one of their sources is dropped.**
- **etcd's packets get no priority.** Only the windows keep the queues short for them.
- **With packets of 64 KB, an idle node's first 16 KB wait for a delayed acknowledgement.** A larger first window would undo [deep-queues.md](deep-queues.md#the-opening-burst).
