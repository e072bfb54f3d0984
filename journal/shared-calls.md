# A holder's updates share their calls

## The problem

On 272 real machines a call cost about 1.4 ms of the kernel's and the host's time, whatever it carried. A node sent 50,742 messages on a rewritten night, which took 108 s, and
16,038 on an appended one, which took 26 to 29 s. Requests to one origin could already share a call, but seldom did. A holder had 35 ranges and opened 3 or 5 at once, and
those became ready at different times.

## The options

| Option | Verdict |
|---|---|
| One attempt for many ranges | Not built. The budget, races and receipts are all by range, and would each need a second form |
| Fetch all ranges' fingerprints first | Not built. It saves only the first of two calls, since the asks need the range's table in memory |
| **Open more ranges, and hold each step's requests until the others are ready** | Built. The leader's view of an attempt stays as it is |

## How it works

An update's requests wait while as many other updates compute as the node has threads. So the wait costs no core, and the link has little to do on such a night. It ends once
none has got ready for 2.4 s, in case one is stuck on its disk. A held request may still ride on another's call.

An update that only adds keys needs no memory but spill buffers until it merges, so up to 32 are open, and they merge in turns. One that compares keys needs 33 bytes for each of
the base's. A large one, and from 48 nodes up any but a tiny one, borrows just that from the idle sort, and the leader opens as many as fit in 3/8 of the memory. With 3.75 GB a node that is 11 among 272 nodes, and 3
among 800. More would overflow the spill buffers, which hold about 18 bytes for each key in flight.

Under 32 nodes no more are opened than on a first night. Calls are cheap there, and a range that is kept back can still go to the other holder.

## Results

| Messages a node: 40 nodes on loopback, 6 ranges each | Rewritten | `merge` |
|---|---|---|
| Before, four runs | 1,064 to 1,136 | 330 to 526 |
| Requests wait, two runs | 711, 732 | 303, 373 |
| And more ranges are open, two runs with 256M of memory | 593, 687 | 235, 290 |

These include about a hundred messages that are not for slices, by estimate. With so few origins the first range has called most of them before the next is handed out.

On 32 real machines an appended night took 8.3 s, where it had taken 10.7 s, and 12.1 s in release 0.4.0. These are single runs, and the builds differ in other ways too.

| 272 real machines, single runs | Messages a node, before | After | Seconds, before | After |
|---|---|---|---|---|
| Appended | 16,038 | 1,952 | 26 to 29 | 21.9 |
| Rewritten | 50,742 | 23,073 | 108 | 94 |

The rewritten night should have needed a quarter of those messages. Its logs show about five ranges open at a time, and out of step. Two causes were found
by reading the code. A table that fitted a worker's own memory stayed on one of five workers, and the 2.4 s ran from each request, though many tables take longer to build. Both
have been changed, and neither change has been timed at that size. The appended night raced 221 ranges in vain.

## The calls with bundles

One call gives a holder up to 64 ranges, as memory allows, and one call to each node carries its requests for all of them. An update that is ready waits for the others
while they keep the cores busy, unless none has got ready for 2.4 s. Deltas of up to 64 KB then share one call to each second holder, and one [file](../docs/formats.md#bundles) on each.
A `merge` of no more keys than the table has ranges calls only the holders that get some.
