# A thousand node processes on one machine

**The question.** Every range talks to every origin, and one leader talks to every node. What grows with the square
of the cluster? The aims: 1,000 nodes of 64 MiB ready in 30 s, 10 GB committed in 60 s, no node taking in over 8 MB
of samples, and the coordinator under a quarter of a core.

`python3 -m bench.scale` gives each node 10 MB of `urls` as `--shared` input, with up to ten nodes to a machine
label, and checks each output. The nodes had 16 cores of a 32-core AMD EPYC, whose load from other work was 80 to 90
as each run began, so times are upper limits. One run each, over loopback without TLS.

The figures here are of release 0.1.0. [docs/performance.md](../docs/performance.md#many-nodes-on-one-machine) has today's.

| Nodes | 16 | 64 | 256 | 1,000 |
|---|---|---|---|---|
| Ready, s | 0.9 | 1.0 | 1.2 | 3.7 |
| Committed, s | 0.6 | 1.8 | 9.7 | 46.1 |
| CPU seconds a node | 0.37 | 0.39 | 0.47 | 0.59 |
| Wire to commit / input | 0.47 | 0.46 | 0.44 | 0.43 |
| Sorting bytes / their bound | 0.21 | 0.26 | 0.30 | 0.31 |
| Ranges | 59 | 59 | 60 | 60 |
| Messages a node | 617 | 591 | 1,283 | 1,292 |
| Sockets: the leader, and the mean of up to eight others | 52, 33 | 193, 124 | 626, 171 | 2,302, 220 |
| Peak memory, MiB: the most, and the leader's | 28, 27 | 27, 24 | 29, 23 | 37, 33 |
| Coordinator's CPU, s | 0.01 | 0.02 | 0.06 | 0.32 |
| The leader's node, sent and received, MB | 14 | 7 | 9 | 26 |
| etcd: the job's bytes in kB, and CPU seconds | 9, 0.1 | 12, 0.2 | 25, 0.7 | 75, 2.9 |
| Most samples taken in, kB | 45 | 44 | 43 | 42 |

Wire falls with size only because a key whose origin shares its owner's machine needs a spare: a quarter of the keys
at 16 nodes, and a hundredth at 1,000.

| Other runs at 1,000 nodes, on an earlier build | Committed | Samples | Coordinator | Peak memory |
|---|---|---|---|---|
| `urls`, 10 GB | 42.4 s | 42 kB | 0.30 s | 37 MiB |
| The same, with ten nodes of one machine killed once half of the exchange was done | 42.7 s | 42 kB | 0.34 s | 40 MiB |
| `deep`, 4 GB | 4.3 s | 6 kB | 0.08 s | 33 MiB |
| `stems`, 4 GB | 33.3 s | 27 kB | 0.24 s | 46 MiB |

The lost machine cost 7% more bytes. `stems` put 0.77 of its input on the wire, since a node with 1,000 keys seldom
has one of the 100,000 stems twice.

## What it showed

All four aims were met at the first attempt, and nothing grew with the square. A full mesh would be a million sockets;
the kernel counted about 140,000.

**The reason is also the limit.** The planner opens only the ranges that the byte bound pays for, and a range costs
4,500 bytes at each origin. So the number of ranges follows the bytes a node, not the node count, and at 10 MB a
node it is 60. Only 60 of the 1,000 nodes own a range, and the busiest received 150 MB, against a mean of 4 MB. On
loopback that costs nothing. On thin links such a job would run at the pace of 60 links. With 3 GB a node there are
many ranges for each node, and then every pair of nodes does connect; that was not run here. Merging within a machine
first would pay for more ranges in small jobs. It was not built.

Racing the last ranges sooner ([stragglers.md](stragglers.md)) started six races in the fault-free run, where the
earlier build had none. The wire grew by 1.5%.
