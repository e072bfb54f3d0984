# A thousand node processes on one machine

**The question.** Every range talks to every origin, and one leader talks to every node. What grows with the square
of the cluster? The aims: 1,000 nodes of 64 MiB ready in 30 s, 10 GB committed in 60 s, no node taking in over 8 MB
of samples, and the coordinator under a quarter of a core.

`python3 -m bench.scale` gives each node 10 MB of `urls` as `--shared` input, with up to ten nodes to a machine
label, and checks each output. The nodes had 16 cores of a 32-core AMD EPYC, whose load from other work was 80 to 90
as each run began, so times are upper limits. One run each, over loopback without TLS.

The first figures are of release 0.1.0, and [later ones](#release-030) follow. [release-0.3.0.md](release-0.3.0.md#many-nodes-on-one-machine) has the last ones taken.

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

## Release 0.3.0

All runs below had 12 cores of the same machine, half of them shared, under a load of 10 to 210. Each is a single run.

### The leader's calls

On one-core machines a call costs about 0.55 ms, and the leader's node had become the slowest origin. Calls were counted
with a log line in `Roster::call`, on 48 nodes with 288 ranges.

| Calls | Before | With receipts |
|---|---|---|
| Commands for ranges, races included | 294 | 299 |
| Inventories for those ranges | 584 | 57 |
| Inventories for reporting in, sorts, syncs and the commit: four a node | 192 | 192 |
| The mirror: copies, and inventories | 288, 563 | 288, 105 |
| The coordinator's CPU, ms | 70 | 50 |

A task's reply now has a receipt for each file that it made, so a range costs 1.2 calls, not 3. The leader still asks when
a receipt is not the next change to that inventory, which grows rarer as ranges take longer. A note can therefore travel
twice, and a range's price in the byte bound rose for that. Sorts have no receipts: they would save two calls a node, but
raise three more of the bound's prices.

- The counts before commit now carry the inventory's version, which saves a round of calls while the job waits.
- Each lost node cost a call to every busy node. Losses now share a round, at most one a second at 1,000 nodes. Killing ten
  of 120 nodes took 680 calls to cancel, against 1,659.

On paper, a job of 15,000 ranges on 1,000 such machines is spared about 17 s of its leader's core. That was not measured on them.

### The fault harness

| Build | Run | Result |
|---|---|---|
| f91c543 | `--outages`, seeds 1 and 2, 100 nodes on 10 machines | Both passed |
| With receipts | `--outages`, seeds 3 and 4, 1,000 nodes on 50 machines | Both passed, in 714 and 816 s |
| With shared rounds of losses | Seeds 3007 to 3009, 1,000 nodes on 100 machines | All passed |
| 9e26cdc | `--outages`, seed 5 | **Failed:** the leader took 68.4 MB of 64 MiB |
| The same, with a heap profiler | Seed 5 | Stopped after the third fault, once it had a profile |
| With the cuts below, but for the flat map | Seed 5 | Passed. The leader's peak was 56 MiB |
| 2ce8b45 | `--outages`, seed 6 | Passed. 51 MiB |
| 2ce8b45 | Seeds 3010 and 3011 | Both passed |

No run lost a key or gave a wrong answer. A run of outages has 160 to 190 jobs. When the leader's machine failed, the
next was elected after 4 to 7 s. A killed machine's nodes were declared lost at once, and a silent one's after 9 to 14 s.

**The leader's memory.** A follower's median peak was 22 MiB, and an owner's up to 46. The leader's heap had about 34 MiB,
and its node owned ranges on top of that. Two profiles showed no single cause:

| MiB | Held for | Change |
|---|---|---|
| 6 to 8 | Each source's note, for every table that is current or was read in the last 30 s | Notes go when their job ends |
| Up to 6 | Rounds of counts, for all tables that a repair had touched | One table at a time |
| 4.5 | What each node sent, for dozens of jobs | A flat map |
| 1.4 to 1.8 | Each table's standing of every node | Only while it has work |
| About 20 | Owning ranges | Not where the leader's state may take a quarter of the memory |

The leader's state is smaller but still has no budget: it grows with nodes times tables.

### The aims, again

Synthetic keys, given as `bench.scale --input`. No node took in over 213 kB of samples or passed 34 MB, the coordinator
used under 0.5 s, and the nodes were ready within 5.3 s.

| Build | Keys | Committed, s | Ranges raced | CPU, s | Wire / N |
|---|---|---|---|---|---|
| Release 0.2.0, twice | `urls`, 10 GB | 28.2, 36.1 | 0 of 111 | 290, 423 | 0.276 |
| Before 7da7eaf | `urls` | 44.3 | 67 of 100 | 520 | 0.326 |
| | `deep`, 4 GB | 2.7 | 11 of 21 | 25 | 0.031 |
| | `stems`, 4 GB | 36.4 | 25 of 46 | 330 | 0.793 |
| With it | `urls` | 31.4 | 0 | 301 | 0.276 |
| | `stems` | 19.8 | 0 | 225 | 0.779 |
| 2ce8b45 | `urls`, twice | **70.5**, 29.4 | **70**, 0 | 823, 345 | 0.326, 0.277 |
| | `deep` | 3.4 | 0 | 33 | 0.026 |
| | `stems` | 41.1 | 0 | 469 | 0.779 |

An owner counted as slow if it had finished under half the mean. With fewer ranges than nodes, that was every owner but
the first to finish. Since 7da7eaf the rule waits until there is a finished range for each node.

The run of 70.5 s missed the aim of 60 s. The machine was then at its busiest: the `stems` run after it took twice the CPU
for the same messages. Why it raced 70 ranges was not found. The likely cause is that usual times are taken from the first
ranges to finish, while all of them share the same cores.

`build/simulate_scale` now plans 76,293 ranges for 10,000 nodes. Its leader was busy 0.3, 1.5, 1.4 and 0.2% of the four
phases, and 0.6, 4.7, 5.4 and 0.5% under that heaviest load.
