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

One core and 100 Mbit/s each, with a table of 768 GB. Single runs; "before" is release 0.7.0 on the same machines.

| `merge` | Seconds before | After | The leader's messages | A median node's | More, for each node |
|---|---|---|---|---|---|
| 0.1%, twice | 9.6 | 4.5, 4.3 | 2,587, 2,578 | 572, 561 | 7.9 |
| 2% | 12.1 | **16.1** | 4,043 | 1,035 | 11.8 |

Both missed the aims of 4 and 6 s. Listing took 0.9 to 1.1 s of each. The 2% night cost a median holder 6.3 s of CPU and the slowest 10.6 s, and no partner could help, since all ranges had gone out at once.

So a large merge now keeps a third back. These are the seconds for a holder's 35 ranges in a model with the measured speeds, four partners, and 0.9 s for each round of calls:

| Ranges in the first round | 35 | 28 | **24** | 18 | 12 |
|---|---|---|---|---|---|
| Holders as measured | 13.3 | 11.6 | **11.7** | 13.3 | 13.1 |
| With two thirds of that work | 9.1 | 8.3 | **8.3** | 9.6 | 9.7 |

Halves gain nothing, because a slow holder takes its second half before the others have ended theirs. Races were not tried: a racer must call every origin, and the slow holder must still store its delta.

## What went wrong on the way

- The leader's turns were throttled to save its core, even with no call open. That made every phase of a small job wait for a timer.
- A bundle's quick checks counted as progress, so slow updates looked stalled and the bundle replied in parts.
- A range that got no keys sends its second holder nothing, so no receipt came, and the leader read that node's inventory: 2.2 calls a node. The row for 1 MB was taken before this was fixed.
- The node that compares file lists fetched them one after another, which is 256 round trips. It now fetches 16 at once.

## The floor, and what is next

A `merge` needs four calls a node: list, sort, update, and count. It takes two for the listing, one for the sort, and three bundles.
A first night still has a call for each range and each copy. An origin still answers a holder with one slice a range, at about 30 µs and 45 bytes each.
