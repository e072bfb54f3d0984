# What leading costs

On 800 real machines, leading took half of a core in 0.4.0, while the simulation had passed with 10,000. The aim is a tenth of a core at 800 nodes, on every kind of night.
**In the simulation it is met on a first night of 190 s, and missed on later nights.** It has not been measured on 800 real machines.

## The model

`tests/simulation/strain.h` adds what the simulation lacked. The leader's own code is the real one, and is timed.

| | Busy night | Bad night | Basis |
|---|---|---|---|
| A call costs the leader | 0.55 ms | the same | [Measured](slow-origins.md) on one-core machines. On 272 of them, caller and callee together took about 1.4 ms |
| A connection | 3 ms | the same | Assumed |
| The leader's own code | twice its time here | the same | See below |
| Its share of its core | 50% | 15% | One slow node among 800 real ones got 11 to 18% |
| First packets take up to | 3 s | the same | Assumed |
| Every 20 s a machine stands still for | 0.15 to 2.5 s | 0.4 to 12 s | Assumed |

Frames that leave for one node in the same turn share a packet, which the model ignores. So it overstates what later nights' commands cost.

On 272 real machines with 9,589 ranges (139d0f8), the leader's thread took 1.8 s on a first night, 4.7 s on a rewritten and 2.2 s on an appended one. With 8,854 ranges the model
gave 1.8, 7.5 and 3.0 s, on a loaded machine. That run lost no node, and neither does the model.

## Calls, connections and CPU

    build/simulate_scale NODES 4

Each night is from submit to commit, with 4 GB a node, on a busy night. These are single runs of 27ee68c at a load of about 160 on 32 cores, which inflates the leader's own CPU.

| Nodes | 16 | 128 | 800 | 1,000 |
|---|---|---|---|---|
| Ranges | 958 | 4,504 | 8,854 | 8,854 |
| The leader's connections, in its whole term | 31 | 255 | 1,599 | 1,999 |
| First night: calls | 5,084 | 12,507 | 25,808 | 28,487 |
| seconds, and the leader's own CPU seconds | 107, 0.05 | 113, 0.34 | 190, 1.39 | 203, 1.46 |
| **share of a slow core** | **2.7%** | **6.7%** | **8.9%** | **9.2%** |
| Rewritten: calls | 2,923 | 10,454 | 18,737 | 20,163 |
| seconds, and own CPU seconds | 49, 0.15 | 79, 0.74 | 81, 1.92 | 86, 2.32 |
| **share** | **3.9%** | **9.2%** | **17.5%** | **18.2%** |
| Appended: calls | 1,316 | 5,629 | 13,515 | 14,797 |
| seconds, and own CPU seconds | 7, 0.09 | 9, 0.56 | 15, 1.23 | 19, 1.55 |
| **share** | **13%** | **48%** | **66%** | **60%** |
| Mirror: share | 3.1% | 10% | 17% | 16% |

Nothing grows faster than the cluster. There are two connections a node, which last for the whole term. Calls are one a range, five a node, two a race, and at most 80 heartbeats a second.
The share is high where a night is short, since its ranges are as many. By the same counts, a first night of 100 s among 800 would take about 14%.

## What each change gave

| Change | Before | After |
|---|---|---|
| A range's outcome carries its owner's next heartbeat, above 32 nodes | about 11,400 heartbeats in an exchange among 800 | about 7,700 |
| No inventories after an attempt that was called off | 1,887 | 10 |
| Both, as a share of the core in that exchange | 10.2% | 7.9% |
| Pending updates are listed less often, the more there are | 2.35 s of own CPU among 272 (2.27 to 2.55) | 0.97 s (0.96 to 1.10) |

Carried heartbeats bunch after a short night, since all nodes finish together. Their mean rate stays the same.

## Not built

| Option | Why not |
|---|---|
| Half as many heartbeats | It saves as much as carrying them, with no code. But a silent node among 800 would be noticed after 27 s, not 17 |
| One call for all of a holder's updates | By the counts, an appended night among 800 would go from 66% to about 37%, and a rewritten one to 12%. Both would still miss. Each attempt is paid for, awaited and called off by itself, so all of that would need a second form |
| A tree that gathers counts and digests | With the row above, it is what a tenth would take on an appended night: five calls a node and the heartbeats are 19% of 15 s |

## Ten thousand nodes

    build/simulate_scale 10000 30 3072 bad

With 300 TB in 63,717 ranges, on a bad night (31aad5e, one run). The share is what the leader asks for, of a core of which it gets 15% in each of its two threads.

| | Seconds | Calls | Share | Sound nodes lost | Peak MiB |
|---|---|---|---|---|---|
| From the election until all have reported | 446 | 45,688 | 24% | 0 | 10 |
| First night | 1,937 | 261,724 | 14% | 0 | 132 |
| Mirror | 899 | 155,263 | 19% | 0 | 142 |
| Rewritten | 1,106 | 194,695 | 23% | 0 | 226 |
| Appended | 565 | 160,840 | 25% | 0 | 258 |

The first run lost 2,345 nodes, and its first night took 2,872 s and 1.6 GB ([the cause](noticing-silence.md#listening-in-place-of-watching)).
A leader so starved keeps its office and its nodes, but it sets the pace of an appended night, and an election costs seven minutes of handshakes.
On a busy night with `faults`, four leaders in turn lost only the one node that was paused for good.
