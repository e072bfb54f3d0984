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
node's cores have idle time, and to as few as a quarter when they have none.

Its first form read only the cores. When *other* processes kept them busy on a very
thin link, it packed lightly although the link was the limit. At 5 Mbit/s on a loaded machine, that raised the wire
from 493 to 622-656 MB, and the time from 75 to 85-94 s. A node that uses under a third of a core now
counts as having time to spare. With other processes using 84% of the cores, 1.4 GB at 10 Mbit/s then sent 0.252 N
in 0.92 of the floor's time (one run). The times at 100 Mbit/s were not taken again after this change.

On a quiet machine, the changes above took 8 GB from the baseline's 17.8 s to 14.1 s.

## Not tried

- A text model for jobs under about 40 MB a node. They get none, and so send about the floor.
- Starting the exchange before the sort ends. The links idle for the first 2.3 s of about 18.
- Packing the mirror with the text model. The mirror now sends more than the job.
- Writing segments unpacked until they are mirrored: about 8% of the CPU.
