# Sending while sorting

## The problem

No key moved until the slowest node had sorted and the plan was out ([before-the-exchange.md](before-the-exchange.md)). Packing keys during the sort would have made that wait longer still.
Three more faults showed on deep inputs. Sampling walked every run's index under a fixed deadline, so on a slow disk one range got 39 times its share.
Samples stopped at 1 MiB, whatever the job. And a node that restarted lost all of its sort.

Unless a row says otherwise, figures are single runs of 2 GiB of `urls` on four cores of a machine with a load of 60 to 170. Links and their queues were scaled to the cores:
eight nodes at 40 Mbit/s have as many bytes in a switch's queue as the rig's nodes at 100.

## When to plan

| Option | Verdict |
|---|---|
| From a first chunk, and lines probed all through the input | Not built. Gzip and S3 cannot be probed cheaply, input in order misleads it, and it proves no D to pay for ranges. So it needs a second plan beside the first |
| **When all input is read and dealt into buckets, before any is sorted** | Chosen. Every line has passed the sampler, and the totals and digest are final |
| After a first stage, with owners holding its packed slices meanwhile | Not built; see the roofline |

A source is listed as *open* at that moment. To the leader it is a source that is not yet durable, which all handling of faults knew already. Its sync is answered when the run is written.
A call for a slice waits at the origin until the sort has passed it, and ranges go out in key order.

Key order would send all owners to one origin if the input is in order. So a range's place is counted within its own origins' keys, and the sample tree measures how unlike the sources are.
The more they differ, the more the order is shuffled.

| 1 GiB on eight nodes, seconds to commit | 0.7.0 | Now |
|---|---|---|
| Each node has one stretch of the keys | 6.10 | 5.82 |
| Each has six stretches, at random | 6.41 | 6.04 |

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| On four nodes the links fell from 74 to 30 Mbit/s for a second | The sort had the core, so no merge ended, and no slot came free | The sort pauses for merges while it is a sixteenth of the ranges ahead |
| The first cure was a low priority for the sort. With two of five nodes on one core, the exchange took 9.5 and 8.1 s | A slow node's own merges held up the sort that all ranges need | With the pause, 7.9 and 8.3 s. On equal nodes the two are within the noise |
| CDX lines on 16 nodes: plan at 1.82 s, 26.5 s of CPU, 1.04 N of disk | Buckets prove a third of the credit, which paid for too few ranges. The leader had all sorts finish without a plan | An origin sorts copies of buckets until it has proven enough for 16 ranges a node: 1.19 s, 17.7 s, 0.19 N |
| A node paused while reading made all others sort without a model | Its splits were queued behind sorts that waited for the plan, which needed those splits | They are sorted beside, in an eighth of the memory. Nodes under 166 MiB still give up the plan, but at once |
| One node received 2.5 times the mean of padded keys | Samples taken as keys pass no longer knew how well their blocks packed | The sampler packs a few neighbours at a time, and discounts them |
| On nodes of 64 MiB, a range of 3.4 times the mean | 3,000 random lines for 774 ranges | A larger sample, and at most one range for six of its keys: 1.9 times, and 2.6 for 6 GiB on one node. With twelve, later nights split nearly every range |

The wait for the plan still has a limit, since two jobs' sorts could wait behind each other: twice the time to read and to notice a lost node.
Training has none. It goes to another origin if its node is lost or its disk hangs. A sample with sources missing is taken again, if the budget would not miss its price.

## On 256 machines

The build with the low priority ran on 256 real machines, with 3 GB each. It took 111 s, as the first job on those machines.

| Second | |
|---|---|
| 2.4 | All files are listed, over new connections |
| 11 | The median node has read its input, in 8.7 s. The first half of that is mostly the kernel's time, probably for fresh pages |
| 20 | So has the slowest, whose host took 40% of its core |
| 21 | The plan is out |
| 41 | A usual node has sorted |
| 105 | The slowest has. It had merged 26 ranges meanwhile, and held up all others for 49 s |

Besides the pause, an origin now reports how long calls wait for its sort. If that is far longer than elsewhere, it gets no ranges or recovery files.
Planning without the slowest reader would gain nothing, as its own link needs all of the link time afterwards. Nor was sorting during the wait built: the nodes that wait longest have cores to spare later.

With both changes, and a read that touches less memory, the same machines took **83.6 s, and 0.7.0 took 82**. These are single runs, and the target of 55 s is missed.

| Seconds | Link time is 51 |
|---|---|
| 0 to 14 | Listing, reading and planning. The median node read for 5.3 s, and the slowest for 11.9. In that time 0.7.0 has sorted too |
| 14 to 28 | 657 ranges end, where later 1,600 do in as long. Nearly every core is full, and a node has only two or three ranges pulling |
| 28 to 72 | About 82 Mbit/s a node, going by the ranges that end. The median sort ends at 36 s and the last at 62, but none holds up the others |
| 72 to 84 | The small ranges, and the commit |

So the overlap hides the packing that moved into the sort, and no more. Two things to try for the slow start: more slots a node, now that slices stay packed and `hand_out` overrates their memory;
and a sort that also pauses for owners' threads that only take replies.

## Full links

With the overlap in place the exchange itself was slower than 0.7.0's. Packets of stored blocks had 80 KB where packed text had 25, and recovery files came in bursts of 256 KB.
Large replies collide: one port's queue overflows while half of the others are empty.

| Eight nodes | Seconds from plan to commit | Over link time |
|---|---|---|
| 0.7.0 | 9.86 | 1.15 |
| Packets of 80 KB | 10.12, 10.18 | 1.22 |
| Cut into equal pieces of 3 ms of the link, 32 KB at least | 9.97, 10.00 | 1.20 |
| Recovery pages of 32 KB, alone | 10.04 | 1.21 |
| **Both** | 9.62, 9.55 | 1.15 |
| Both, with pages of 16 KB | 9.85 | 1.18 |
| Both, with 0.7 of the window | 9.52 | 1.14 |
| Both, with each connection paced at 0.13 of the link; at 0.2 | 9.42; 9.63 | 1.13; 1.16 |

Pacing needs the link's rate to within a few percent, and the number of busy peers, so it was not kept. Among 64 nodes or more a call costs more than a gap, and pieces stay large.
A model of the queues, without TCP, gave 85 Mbit/s of 100 for uneven replies of up to 64 KB, and 91 for even ones of 33 KB. The order in which an owner asks its origins made about 1% of difference.

## The roofline

Link time counts payload at 95.6% of the rate. Acknowledgements and requests take another 3%, and collisions 5 to 9%. Then comes the read, in which the links still idle: 1.0 s of 512 MB a node on the quiet rig,
against 6.4 s of link time. So this design ends near 1.3 times link time, and **the target of 1.12 is missed**.

Only sending during the read would go further. Keys of separate sources are sparser, and each halving cost 4.6% of the bytes, from four origins to eight.
A first stage of a quarter of the input would cost 3.7%, or 0.27 s, and hide 0.75 s. It needs a plan from a quarter of the keys, a way back if that proves uneven, and a place in the byte budget for
slices that no attempt has asked for. On the 256 machines it would hide about 9 s for 2, so it is the next thing to try.

## Stages

A node decides by itself where a source ends: after the last split that lets its sort end within a minute, but not before an eleventh of them. The leader sees which splits are left, and sends them back with the model.
Fixed tenths were not built, since a short sort would pay their bytes for nothing: by the figure above, eleven sources cost 17%. A file is cut only where a stage ends, as a cut file's digest is not remembered.

A file's end is fixed before it is read, by a guess of 200 MB/s. So one huge file on a slow disk can make a stage of several minutes. Later nights have no stages, since their runs are never synced.

In simulation, 135 TB on 32 machines get over 80,000 ranges from the real planner. The widest has 2.3 times the mean, from samples drawn at random, which are worse than the real ones.
