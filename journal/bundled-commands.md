# The leader calls nodes, not ranges

## The problem

On 256 real machines a night of 0.1% took 12.6 s, and one of 2% took 11.7 s. The leader sent 13,450 messages and a median node 1,440. A call costs a virtual machine
[about 1.4 ms](shared-calls.md) whatever it carries, so the leader's core was the limit. The aim is at most ten more messages for each node than others send.

The figures below are single runs of 256 processes on one busy machine of 32 cores. A patch made the planner cut a table of 1 GB into about 8,000 ranges, as it cuts 768 GB.

| The leader's calls in a `merge` of 1 MB a node, before | |
|---|---|
| Run a range | 8,400 to 8,900 |
| Read an inventory, since a receipt had come out of order | 4,600 to 4,900 |
| Counts, in three rounds | 768 |
| Check old files | 526 to 643 |
| List the input | 514 |
| Digests of the input | 256 |

The second line was a surprise. Each holder is also others' second holder, so its files' receipts reached the leader by many ways, and each gap in their order cost a call.

## The options

| Option | Verdict |
|---|---|
| One attempt for all of a holder's ranges | Not built. Budgets, races and receipts would each need a second form |
| A tree of deputies | Not built. It adds a hop and a new kind of failure, and nine calls a node need none |
| **Bundles: the same commands, sharing a call and its reply** | Built. The scheduler and the holder see commands as before |

One stuck range must not keep its neighbours' answers back, or the leader would race all of them. So a bundle in which nothing has ended for a while replies with what it has.

Three kinds of bundle are sent: a holder's updates with its checks; digests with the inventory and counts; and deletions with the last count. Receipts are taken in any order.
A small night opens all of a holder's ranges at once, since a second wave would cost the holder a second call to every origin.

## Results

| | The leader's messages | A median node's | Job, seconds | Command, seconds |
|---|---|---|---|---|
| 1 MB a node, before, on disk | 17,881 to 19,666 | 2,600 to 4,000 | 13.3 to 13.7 | 14.8 to 16.6 |
| 1 MB a node, after, in memory | 5,101 | 1,850 | 5.4 | 7.1 |
| 100 KB a node, after, in memory; three in a row | 2,196 to 2,418 | 571 | 2.9 to 3.9 | 3.6 to 5.7 |
| First night, before; after | 21,742; 17,342 | 15,800 | | |

The times are not comparable, since the disks differ; the counts are. The small merges have 6.3 to 7.2 more messages a node at the leader. The larger has 12.7, which misses the aim:
it added a quarter to the table and split 563 ranges, and the parts of a split range are still run and copied one call each.

**Time outside the job's clock** was 1.1 to 3.2 s: the last count, a round of deletions, a recount that nothing needed, and 12 to 17 writes to the catalogue. It is now 0.6 s, or 1.7 s when an old version is cleared away.

**The leader's copies.** It owned no ranges, so it was the emptiest node, and the rebalancer moved copies to it during the next night. From 64 nodes on it now gets none, and moves are called off when a job uses the table.

## On 256 real machines

One core and 100 Mbit/s each, with a table of 768 GB. All runs were on the same machines.

| | `merge` of 0.1%, seconds | Of 2% | The leader's extra messages a node, 0.1%; 2% |
|---|---|---|---|
| The aim | 4 | 6 | 10 |
| Release 0.7.0 | 9.6 | 12.1 | |
| With bundles | 4.5, 4.3 | 16.1 | 7.9, 7.9; 11.8 |
| And lists fetched together, and a third of the ranges kept back | 4.0, 4.2 | 15.7 | 7.3, 8.2; 11.7 |

**The small night just misses its aim, and the large one is slower than in 0.7.0.** In the last row, the leader's core was idle for 33% of the first small night and 52% of the large one. The aim is half.

The 2% night costs a median holder 6.3 s of CPU and the slowest 10 s, mostly to apply the changes. No partner can help a slow holder, since all ranges go out at once.
A model with the measured speeds said that keeping a third back would cut the holders' 13.3 s to 11.7, and that halves would gain nothing.
On the machines it took 13.6 s, and a median holder 8.6 in place of 7.8, so **that was taken out again**. Races were not tried: a racer must call every origin, and the slow holder must still store its delta.

## What went wrong on the way

- The leader's turns were throttled to save its core, even with no call open. That made every phase of a small job wait for a timer.
- A bundle's quick checks counted as progress, so slow updates looked stalled and the bundle replied in parts.
- A range that got no keys sends its second holder nothing, so no receipt came, and the leader read that node's inventory: 2.2 calls a node. The row for 1 MB was taken before this was fixed.
- The node that compares file lists fetched them one after another, which is 256 round trips. With 16 at once, listing takes 0.5 to 0.6 s on real machines, where it took 0.9 to 1.2.

## The floor, and what is next

A `merge` needs four calls a node: list, sort, update, and count. It takes two for the listing, one for the sort, and three bundles.
A first night still has a call for each range and each copy. An origin still answers a holder with one slice a range, at about 30 µs and 45 bytes each.
