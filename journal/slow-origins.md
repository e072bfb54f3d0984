# Slow origins, and what a call costs

On 978 machines, release 0.2.0 took twice as long as on 300 ([three-terabytes.md](three-terabytes.md)). A large cluster
always has some slow machines, and every range needs every origin. Nobody else can serve a slow origin's keys, so the
only help is to take its other work away.

All figures are single runs of `urls` on one-core machines at 100 Mbit/s, with TLS.

## Making the problem small

100 machines were too alike to show it. So a busy loop took 30% of each core, and 60% on a few. With 3 GB a node, 0.2.0
then took 172 s, of which 43 s was the slowest sort, and the slow machines held the longest calls.

| 100 machines with busy loops, 400 MB each | Seconds |
|---|---|
| 0.2.0 | 26.2, 26.8, 28.7 |
| Origins with a long queue get no ranges | 34.4, 26.0 |
| The same, fewer heartbeats and a cheaper exchange; slices of 128 KB | 24.3, 23.8 |
| **Slices of 256 KB** | **23.1, 22.0** |
| Slices of 512 KB | 23.8, 24.0 |

**The first change did not help alone.** In its slow run the worst origin was the leader, whose load was not from
ranges. A call costs a node about 0.55 ms on these machines, mostly in the kernel and the tunnel. At the rates of a
thousand nodes, that makes heartbeats 27% of the leader's core and calls about tasks 23%. So the leader now takes at most
200 heartbeats a second. The price is that a silent node among 1,000 is noticed after 13 s, not 10.

The third row has three changes, so it does not say what each gave. The runs with 3 GB a node on the new code were stopped
by a time limit set too low, after 163 to 186 s, and show no gain.

## Large packets left links idle

Larger slices and packets mean fewer calls. But the window of 300 KB then held only five replies. A reply passes two links,
its origin's and its owner's, and origins are busy by chance. With K replies on their way, a link is used for about
K / (K + 2) of the time. So what fills a link is the number of replies, and what overflows a queue is their bytes.

| 48 machines, 1 GB each, packets as among 1,000 nodes | Mbit/s sent, received | Seconds |
|---|---|---|
| A window of 300 KB | 77, 77 | 27.8 |
| **A dozen replies, but at most 50 ms of the link** | 82, 82 | 29.2, of which about 3 from cold input |
| The same, without the bound on bytes under way | 81, 80 | 26.5 |
| 900 KB | 86, 86 | 26.4 |
| The same, without that bound | 90, 88 | 25.3 |
| 1,800 KB, without that bound | 92, 87 | 27.4 |
| 1,200 KB, and packets twice as large | 89, 84 | 25.8 |
| The same, without the text model | 89, 82 | 33.9 |

Where more is sent than received, the rest was dropped. These machines' queues hold about 100 ms. The benchmark's switch
holds 20 ms, and there a large window sends much twice ([full-links.md](full-links.md)). So the window stops at 50 ms, which
gives up about 5% on deep queues. A window that grows until segments are lost could have both. It was not built: the owner
sees no gap when the last segment of a reply is lost, and the origin's count comes back only with its next reply.

The last row shows what idle CPU buys. Without the model a node used 18% of its core where it had used 34%, and sent
0.29 N where it had sent 0.22.

## The rules for handing out ranges

[planning-early.md](planning-early.md) and [one-measure-of-speed.md](one-measure-of-speed.md) have what changed since.

A range is asked only of sources whose first and last keys span it, so sorted input costs a slice or two a range.
Ranges go out on demand, but a node takes no more than 1.3 times the mean (1.2 with few ranges), recovery files included, unless the others have
taken none for a second or a fault has struck. With under three ranges a node, all are made equal. Ranges are never
split again: one that is too large spills.

Every range needs every origin, so the slowest origin sets the pace. A node that sorted late, or whose calls wait far
longer than others' do, is therefore given no ranges until its queue has gone. Near the end, each node takes only
its share of what is left, by the speed that it has shown.
