# An exchange that a slow machine cannot bring down

Release 0.4.0 did not finish 3 TB on 800 machines. Every peer of a slow node opened fresh connections to test the path, which made the node slower still:
one origin accepted 172,919. The same shows on one machine, if one of 28 nodes has a quarter of the rate and a queue of 4 s.

The old exchange's last commit is fe4677d. It was compared with the new one as two binaries on the same input, not behind a switch.

    python3 -m bench.fault_timing --input DIR none-local deep-queue deep-queue-leader rolling-pauses cut-third

Unless a row says otherwise, figures are seconds to commit for 2 GB of `urls` on 28 nodes at 8 Mbit/s. They are single runs on 32 cores with a load of 60 to 140.

## What changed

| Before | Now |
|---|---|
| `PathProbe` opened connections to test a path | A pair keeps its connection. Silence is read from TCP's own counters |
| Five windows limited the same link | One `Puller` makes all of a node's calls, under one window |
| Each open range sent its call to a late origin | A late origin gets no further call until it has answered |
| A doubted link failed its calls, and the bytes were paid for again | A relay overtakes the call, which stays open. A cut of under 8 s is waited out, unless the bound has plenty to spare |
| A range that waited held its slot, and its slices unpacked | It holds no slot, and its slices stay packed until all have come |
| An owner's first ranges were staggered, and a late node set off early recovery files | Deleted. The puller serves the oldest range first |
| Handshakes began with the exchange | They begin when a node has sorted, as far as 1/256 of its proven prefixes pays |
| The leader owned ranges | Among 64 nodes or more it owns none |

## Each step by itself

| | No fault | Deep queue | Its connections a peer | Rolling pauses |
|---|---|---|---|---|
| 0.4.0 | 31.3, with 21 races | 154.5 | 50 | 46.1 |
| No probes; one lost keepalive is silence (9dba590) | | 317, 337 | | |
| Several lost packets, and the puller (da03755) | 27.6 | 168 | 4 | 40.9 |
| A call leaves the window after three usual calls' time | | 131 to 156 | | |
| The window follows the link, with packets in pieces; no races | | 121 to 140 | | |
| That with races, and a send window of 250 ms | | 94.9, leader's 108.5 | | |
| A send window of 500 ms (7336d73) | 29.0, with 12 races | 83.3, leader's 91.3 | 2.0 to 2.1 | |

The slow node's own keys need 72 s on its link, so the last row is 1.16 and 1.27 times that.

**The first wrong guess** was that deleting the probes would do. A crowded link loses single keepalives all the time. Each was taken for a dead link, calls failed, and the
leader lost 147 to 166 sound nodes. It now takes three or four packets in a row, from a peer that no connection has heard.

**The second** was that the storm was the only cause. With four connections a peer the job was no faster. The slow node took its own queue for late origins, and asked for ever more.
Its inbound queue then stood at 4 s, and the acknowledgements of the keys that it was serving waited there. So a node that receives too much cannot send.
`WindowSize` now keeps that queue at 80 to 400 ms.

## Cuts and pauses

| | 0.4.0 | Now |
|---|---|---|
| A cut of 6 s in a rewritten night that can pay for nothing twice (`tests/faults/cuts.py`), runs that commit | 6 of 8 | 8 of 8 |
| 16 nodes at 5 Mbit/s: no fault | 68.6 | 65.1 |
| One node cannot reach a third of the others | 70.6 | 69.2 |
| Those links lose 60% of packets | 73.5 | 74.1 |
| Rolling pauses of 2 s over no fault, 28 nodes at 4 Mbit/s | 1.47 to 1.53 | 74.0 over 57.0, or 1.30 |

## The window on real machines

32 one-core machines at 100 Mbit/s, with 2.3 GB of `urls` each. The exchange alone differs between rows.

| | Commit | Mbit/s while exchanging |
|---|---|---|
| 0.4.0 | 70.4 | 80 |
| The puller | 64.8 | |
| With three ranges at a time | 66.2 | |
| A window of 150 ms or 30 replies | 63.8 | 92, of which 6% was sent twice |

Two more runs, with windows of 50 and 90 ms, had not committed when the next began after 80 s. One was waiting for a slow machine, and we did not find the cause of the other.
The default is 80 ms or 16 replies, because the larger window bought its 1.5% with lost packets.

## Not built

- **Origins that remember nothing.** A slice that fits one reply leaves no session, and on URLs among many nodes most do. Heads, ties and tails still keep one.
- **Keeping the other origins' slices** when one source is replaced. The range starts again. [That came later.](gathering-slices.md)
- **One window.** There are two, one for each direction. The sender's is what keeps heartbeats moving while a node serves many owners and mirrors.

## The rules of the exchange

Every range needs every origin, and among 800 some are always slow. The exchange follows these rules, most of them in `src/exchange/owner/puller.h`:

| Rule | Why |
|---|---|
| Owners pull in small pieces, and one window limits what a node has asked for | A full queue loses packets, and delays what that node sends too |
| A late origin is asked for no further slice until it has answered | More work would make it later |
| Slices stay packed until all have come, and the owner [goes on to later ranges](gathering-slices.md) | A paused origin then delays only its own slices |
| Small requests to one origin share a call | On a virtual machine a call costs over a millisecond of CPU, whatever its size |
| A pair of nodes keeps its connections until TCP gives them up | Testing a path with new connections overloads the slow node |
| If a peer is silent while a third node hears it, calls go through that node. The direct call stays open, unless it is for tails or the bound has plenty to spare | A short cut then discards nothing |
| A node has at most half a second of its link's bytes under way, or 2 ms while it serves look-ups. Each host of clients is counted apart | Heartbeats and look-ups get through a full link |

Each round waits for the slowest origin. So whole keys come first, except in a job of at most 24 origins and 32 MB a node. There heads leave more of the bound to pay for faults.
Where the bound allows, a CDX line's head ends with its timestamp, as in a stored block.
