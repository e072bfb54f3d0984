# Two hops through groups: built, timed and taken out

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

## What was built

Commit 3877a219, "Fetch small slices in two hops, through one node of each group", has 330 lines. Commit 83b90d56 has that and `bench/two_hops.py`, which runs both exchanges in turns on one cluster.

A holder sends its requests for a group's origins to one node of that group, its *middle*. The middle waits for its √n holders, calls each origin once, and sorts the replies back by holder without opening them.

- **The bound.** A middle fetches only what a holder has asked for, and the holder first pays for both hops from its allowance, as for a [relayed call](dead-links.md).
- **Memory.** An origin gives each holder about one packet this way. The holder fetches any rest directly.
- **Faults.** Each request gets one try through the middle, and then goes to its origin. A middle keeps nothing, and sessions belong to the holder.
- **The choice.** The leader takes two hops if the calls saved would take longer than the second trip, by the model above.

## On one machine

Merges of generated URLs over loopback, on a machine with three times as much other work as it had cores. So the counts are sound, the CPU is rough, and the seconds are rougher.
Pairs are direct / two hops: medians of three runs, or means of two (marked *). Every table was read back, and its count, digest, order and D were right. Every job kept the bound.

| Nodes, MB of table each | Night | Messages of a median node | Sorting MB | CPU seconds | Seconds |
|---|---|---|---|---|---|
| 64, 10* | 0.1% | 141 / 40 | 1.4 / 1.9 | 2.2 / 1.8 | 0.34 / 0.33 |
| 64, 10* | 2% | 138 / 41 | 4.6 / 7.5 | 3.8 / 3.9 | 0.55 / 0.54 |
| 64, 10* | 3 MB a node | 186 / 88 | 41 / 71 | 11.7 / 14.1 | 1.03 / 1.06 |
| 256, 20 | 0.1% | 519 / 69 | 11 / 15 | 18.5 / 12.2 | 1.42 / 1.03 |
| 256, 20 | 2% | 527 / 78 | 36 / 59 | 31.6 / 21.6 | 1.96 / 1.44 |
| 256, 20* | 3 MB a node | 539 / 98 | 165 / 300 | 50.6 / 47.7 | 2.97 / 2.92 |
| 128, 4, so only 69 ranges | 0.1% | 202 / 46 | 1.7 / 2.1 | 3.5 / 3.1 | 0.30 / 0.65 |
| 128, 30, with 64M of memory for 512M* | 0.1% | 354 / 90 | 6.0 / 9.0 | 7.4 / 7.1 | 0.59 / 1.25 |
| The same* | 2% | 504 / 142 | 24 / 41 | 16.3 / 15.2 | 1.10 / 1.66 |

Among 256 nodes, tiny nights save a third of their CPU. But 0.1% of a real machine's table is 3 MB, and there the two are level even on free links.

The model missed the last three rows. A middle cannot know that a holder has no range, or gets its ranges in several turns, so it waits 0.4 s for that holder each time.

**Faults.** A middle was killed in the exchange, once among 64 nodes and once among 256. Its 7 and 15 other holders called the origins themselves, and both tables were exact and within the bound.
Those nights took 2.2 s for 1.1, and 2.7 s for 1.4. With two hops forced, 18 existing scenarios of later nights passed, with kills, pauses, cuts and resets.
Seventeen of them used a middle, and seven lost one. No scenario was written for it.

## The choice

It was taken out. On one machine it had no clear win at a real night's size, and its prediction would have chosen it in the rows where it takes twice as long.

## The question for real machines

Loopback shows neither the price of a call on a virtual machine nor that of a second trip at 100 Mbit/s. With 3 GB a machine, does it shorten a merge of 0.1% or 2%?
The gain grows with the machines, so this needs the 1,000 that the targets name, or else 256. The same machines must say what the release's last build takes for a first night and those merges,
and whether its table is exact, also after a machine is destroyed in a night.

## On 256 machines

1,000 were refused again. [The machines and the table](wide-links.md#the-last-build-on-256-machines) are those of the release's last run. Both exchanges ran on one build of commit 83b90d56, in turns,
after one merge that opened the connections. The table was exact afterwards, and every job kept the bound.

| | 0.1%, direct | 0.1%, two hops | 2%, direct | 2%, two hops |
|---|---|---|---|---|
| Seconds, each run | 7.4, 10.1, 5.5, 6.4, 6.0 | 5.5, 6.2, 6.0, 5.6, 5.6 | 18.6, 18.0 | 20.4, 18.3 |
| A median holder is done at | 4.0 to 4.3, and once 7.8 | 3.4 to 3.7 | 12.9, 12.3 | 13.2, 13.4 |
| Messages of a median node | 570 | 123 | 1,043 | 597 |
| Sorting MB | 272 | 487 | 2,707 | 5,072 |

**The model was about right.** At 0.1%, a median holder gains half a second in every run. The job's median falls from 6.4 to 5.6 s, but its runs overlap, since the slowest machine ends the night.
At 2% two hops lose a little. Neither night reaches its target by either exchange.

So the product gives up about a tenth of its smallest nights on such a cluster. The choice above was made before this run, and loopback had hidden that gain.

## What to try next

Restore the commit, and have the leader tell each middle which holders will call it. That should end the waits which lost on one machine. Then give it fault scenarios of its own.
