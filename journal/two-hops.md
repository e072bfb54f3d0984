# Two hops through groups: modelled, and not built

## The problem

Every owner calls every origin, and on a virtual machine a message costs up to 1.4 ms whatever it carries ([eight-hundred.md](eight-hundred.md)). Multi-level string sorting avoids that. With
n nodes in √n groups, an origin gives one node of each group all of that group's slices, and that node passes them on. A node then sends about 4√n messages in place of 2n, and each slice crosses a link twice.

## The model

At 100 Mbit/s, the two messages of a call take as long as 33 KB do. So **two hops can win only where a pair of nodes exchanges less than about 30 KB.**

The rows for 256 machines start from measured single runs, with one core and 3 GB of URLs each. The others scale them. The gains are upper limits: they take the dearest price of a message,
count all of that CPU as waiting time, and leave out the wait for a group's slowest member.

| Night | Took | Messages a node | Slices a node | Gain in calls | Loss on the link | Net |
|---|---|---|---|---|---|---|
| 256 machines, a merge of 0.1% | 4.3 and 4.5 s | 570 | 1.3 MB | 0.6 s | 0.1 s | 0.5 s gained |
| 256, 2% | 16.1 s | 1,035 | 15 MB | 1.3 s | 1.2 s | Level |
| 256, a first night | 111 s | | 600 MB | None, as its calls are full | 50 s | Lost |
| 1,000, 2% | | 2,000 | 15 MB | 2.6 s | 1.2 s | 1.4 s gained |
| 1,000, 0.1% | | 2,000 | 1.3 MB | 2.6 s | 0.1 s | 2.5 s gained |

Among 400 processes on one machine, the network's threads have 23% of a first night's CPU, connections included ([starved-nodes.md](starved-nodes.md)). Groups could save perhaps half of that.

## The choice

So it can win on small nights: a tenth of the time among 256 machines, and more among 1,000. It was not built, and no two-hop exchange has been timed.

In the merge of 0.1%, a median machine was busy for only 1.7 s of the 4.4, so saving its CPU may save no time. Listing the input took 1 s, which is twice the most that two hops could gain. A node in the
middle also needs what no other part has: memory for slices that it does not own, a share of the byte bound for their second trip, and a way to tell its own slowness from its origins'.

## What to try next

Time a merge on 1,000 machines first. If its cores are full of calls, let a holder ask one node of each group for the slices of all of that group's origins, and let that node fetch from each origin once for
all the holders that it serves. Pulling keeps the rules for slow nodes, and a holder that loses the middle node can call the origins itself.

On [500 machines](wide-links.md) a merge of 0.1% took 6.2 s, in which cores were 62% idle and a median process used 1.0 s. So calls do not fill the cores there either, and it is still not built.
