# Keeping thin links full

## The problem

The first system sent a third fewer bytes than the floor, yet took 1.4 to 1.55 times the floor's time: 20.4 and
22.7 s for 8 GB of `urls` on 16 nodes at 100 Mbit/s. Links ran at 58 Mbit/s, with cores 85% busy.

All figures below are single runs. "Rig" is the namespace rig while the machine's load was near 100. "Machines"
are 12 one-core virtual machines with 500 MB of `urls` each, capped at 100 Mbit/s, with BBR. Their traffic goes
through tunnels that take about 17% of the core, and plain all-to-all TCP reached 92 Mbit/s there.

## What was tried

| Change | Where | Seconds | Wire / N | What it showed |
|---|---|---|---|---|
| None | Rig | 20.4 | 0.233 | The profile was flat: text model 38%, kernel 15%, zstd 13%, copies 13% |
| Fall back to zstd when no core is idle | Rig | 21.4, 22.6 | 0.266, 0.312 | No gain |
| zstd only | Rig | 24.0 | 0.352 | Cores half idle, and links still at 75 Mbit/s. **So "it is CPU-bound" was only half the truth** |
| BBR for CUBIC | Rig | 24.5 | 0.277 | Over four times the retransmissions |
| Fallback, 3 ranges at once | Machines | 26.2 | 0.249 | |
| Range threads at low priority | Machines | 26.1 | 0.248 | No gain alone |
| 6 ranges at once; then half as many ranges too | Machines | 22.8; 21.4, 23.2 | 0.263 | Ranges moved in step: all in tie rounds, then all in tails |
| Gates that let two ranges at a time into each stage | Machines | 22.4 to 25.9 | 0.26 to 0.32 | No gain. Tie rounds are bound by latency, and a gate starves the link. Removed without a commit of their own |
| zstd only, 8 at once | Machines | 26.9 | 0.351 | `ss` showed **30% of each flow's bytes sent again** |
| **A window of calls, 64 KiB packets, oldest range first**; zstd only | Machines | 20.2 | 0.355 | Retransmissions fell from about 500 to 2 in 4 s |
| The same with the fallback; window 16, then 32 | Machines | 23.3, 20.6 | 0.260, 0.273 | The first run lost 2 s in a slow sort. Cores are now the limit, with 8% idle |

## The cause

An owner asked all origins for packets of up to 512 KiB at once. Together they overflowed the queue in front of
its link. Since owners pull, the fix is theirs: `CallWindow` keeps about 20 packets of some 25 KB open for the
whole node. Serving the oldest range first also staggers the ranges, which the gates were meant to do.

## The fallback

The text model saves a third of the bytes and costs twice zstd's CPU. `Effort` gives it to every reply while the
node's cores have idle time, and to few when they have none: at first a quarter, and now a sixteenth
([busy-cores.md](busy-cores.md)).

Its first form read only the cores. When *other* processes kept them busy on a very
thin link, it packed lightly although the link was the limit. At 5 Mbit/s on a loaded machine, that raised the wire
from 493 to 622-656 MB, and the time from 75 to 85-94 s. A node that uses under a third of a core now
counts as having time to spare. With other processes using 84% of the cores, 1.4 GB at 10 Mbit/s then sent 0.252 N
in 0.92 of the floor's time (one run). The times at 100 Mbit/s were not taken again after this change.

On a quiet machine, the changes above took 8 GB from the baseline's 17.8 s to 14.1 s.

## Spares, and whole keys

Single runs on the rig, with other work on the machine's other cores.

Spares went as zstd level 3. They now go as parcels, with the tails' model and folded CDX lines, whenever a reply
would get the model. A range with long keys keeps the plain spare, for the sake of memory. On 8 GB that took `urls`
from 0.237 to 0.227 N, and `cdx` from 0.161 to 0.156 N.

| At 10 Mbit/s | Heads: seconds, wire / floor, sort bytes / D | Whole keys |
|---|---|---|
| Real URLs, 45 MB | 0.85, 1.10, 0.127 | 0.61, 0.96, 0.125 |
| `urls`, 40 MB | 1.24, 0.74, 0.37 | 1.19, 0.70, 0.79 |

So being small is no reason to go whole: it doubled the sorting bytes of `urls` for 4% of the wire. The first rule
asked what share of a sample's bytes were heads. It gave 0.43 for the real URLs, whose heads are nearly everything
once they have grown. The rule that stayed asks about the cost itself: keys go whole if a sample packs to under a
third of its distinguishing prefixes.

Spares are pushed outside the window of calls, and about 2% of segments are sent again. That costs little:

| 8 GB of `cdx` at 100 Mbit/s | Seconds after the plan | Segments sent again |
|---|---|---|
| A window of 300 KiB, and 160 KiB for a spare (kept) | 7.80 | 15,121 |
| 200 and 160 KiB | 7.73 | 7,972 |
| 300 and 48 KiB | 7.67 | 12,480 |
| 450 and 48 KiB | 7.85 | 21,878 |

## The start and the end (0.3.0)

Before these changes 8 GB of `cdx` took 8.47 s (8.25-8.53), against 9.09 s (8.86-9.76) for 0.2.0, so the new bound on bytes
under way had cost nothing that shows. A chart of each core's work every 20 ms showed two gaps.

- **For 0.2 s after the plan, all cores made heads**, for eight ranges each. Heads are a fifth of the bytes.
- **After the commit, each node gave its memory back** for 40 to 100 ms. That locks the heap, so the client's report waited.
  It now happens a moment later.

The machine was busy with other work, so each block of rows ran in turns. Times are from the plan to the client's exit.

| 8 GB of `cdx` at 100 Mbit/s | Seconds, mean of two |
|---|---|
| All eight first ranges at once | 7.68 |
| **Each 40 ms after the last** | **7.32** |
| Five ranges at once | 7.88 |
| Packets of 32 KiB | 7.93 |
| A window 1.4 times as large; 0.7 times | 7.68; 7.39 |
| Later, staggered: a window of 300 KiB (kept); 210 KiB; 210 KiB with room for 8 replies, not 12 | 7.60; 7.44; 7.77 |

The gap is now the time to make a range's heads at 250 MB/s, so a small job hardly waits. Whole keys need none. The earlier
gates failed because they also held back tie rounds; this acts once.

A smaller window gained 1 to 5% in four of five comparisons here, on `cdx` and `urls`. The rig's ports queue 250 KB, so that
may only fit the rig, and the window was left alone. Links still carry about 90 of 100 Mbit/s.

## Not tried

- Starting the exchange before the sort ends. The links idle for the first 0.5 to 1.3 s.
- Pacing each connection, to smooth the bursts that overflow a port.
- Folding CDX lines in the mirror.

## The rules that resulted

A node works on three to eight ranges at once, or more with more threads. It asks for about 300 KB of packets at a
time, or a dozen packets if they are large, and less on a thinner link, since more would overflow the queue in front of it. Calls that wait at a busy
origin do not count. The next call goes to the origin that has fewest open, oldest range first. Serving slices gets the cores before owning ranges.
Its first ranges start one after another, so that tails flow while later heads are made. With `--optimize cpu` it takes
four ranges at once, and larger ones.
Over all its connections, a process has at most a quarter of a second of its link's bytes under way, and two round trips.
So a deep queue stays short, and leases and heartbeats get through. Writes of up to a packet never wait for this,
and bytes for a slow or silent peer do not count.
Replies and recovery files are packed with the job's text models while the node has CPU to spare. As it runs out, they get a
*chain code*, a small automaton of prefix codes that is trained with the models, or zstd level 1 where that is tighter.
So the same job can send more bytes on a faster link. A model that is about as fast as zstd gives way only while
requests queue up at the origin.
Models are sized to the job, and one with under 128 KiB of front-coded keys a node gets none. In a job with models,
the URL that a CDX line repeats from its SURT travels as one byte.
