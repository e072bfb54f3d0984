# Noticing a silent node at any size

The leader takes at most 200 heartbeats a second, since each call costs it about 0.55 ms ([slow-origins](slow-origins.md)).
So a silent node was noticed after 13 s among 1,000 and 112 s among 10,000. A new leader waited as long for the nodes to report,
while its pins aged from the election. Above about 2,500 nodes they had all lapsed before it served a renewal.

## Pins

They now age only while the leader serves requests. Making them longer in large clusters would have kept a race between two
limits, and would not have covered a leader that stalls.

## Silence

Only the last of these was built. The others are on paper.

| Option | At 10,000 nodes |
|---|---|
| A heartbeat every second | 5.5 cores of the leader |
| A tree that gathers heartbeats | A silent inner node hides all below it, so it needs a second mechanism as well |
| Gossip | Its time grows with the cluster, and the leader alone decides in any case |
| **Two watchers a node, and the leader checks** | Under three calls a second from each node; none to the leader while all is well |

A node is lost only if a watcher has missed it for a second and it then ignores the leader's summons for 2.8 s, so one bad
link loses nobody. The leader itself stands in for watchers that are down. A node that fails together with both of its watchers
takes two rounds. A new leader summons every node, 500 a second. The keepers keep the pace of a small cluster, so they notice
a silent leader. Up to 200 nodes nothing has changed.

400 node processes on one machine with a load of about 120, one run:

| | |
|---|---|
| Three paused nodes were declared lost after | 3.9, 3.9 and 4.5 s; the old limit was 6.8 s |
| Sound nodes declared lost | none |
| `ls` answered, after the leader was paused | 5.5 s |
| Idle CPU | 0.2% of a core on a follower, 2.3% on the leader |

On 1,000 busy machines it lost sound nodes, so it now yields to late answers ([three-nights](three-nights.md)). Waits that allow for congestion, such as those for a dead link or a
straggler, still grow with the cluster.

## The idle leader

It went through every table 20 times a second. Now it does so when a node, a file, a record, a pin or a job has changed, and
every 10 s. With 2,000 tables it used 9.5% of a core, and now 1.3%, against a follower's 0.5%.

Those tables take it 10 MB. It now drops the metadata of an ended job's segments that only the job needed, so a mirrored range
takes 705 B in its lists in place of 1,233. [leader-memory](leader-memory.md) has the cap on its memory.
