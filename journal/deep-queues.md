# Deep queues on thin links

## The problem

A link of 1 Mbit/s behind a queue of 4 MB can hold half a minute of data, and a leader's lease lasts 4 s. The window on
calls ([full-links.md](full-links.md)) limits what each owner asks for, but not what one origin owes to all owners, nor
copies, spares and pages. So with release 0.2.0 the queues filled, and leaders lost office again and again.

## The bound on bytes under way

A process now has at most what its link delivers in a quarter of a second and two round trips under way, over all its
connections (`src/net/throttle.h`). It learns that from the sockets' unacknowledged bytes. Writes of up to a packet
pass uncounted, and a peer that has taken nothing for a second takes no room, so it holds up no other.

`python3 -m tests.faults deep_queues` sorts, mirrors and reads 6 MiB a machine on such links, with no fault. `local` and
`upload` have 4 nodes, and `wide` has 26 on 13 machines. Most runs shared their 12 cores with a cluster of 1,000 nodes.

| Build | Case | Runs that lost a leader | Leaders lost in each | Seconds to commit |
|---|---|---|---|---|
| Release 0.2.0 | `local` | 3 of 3 | 2 to 8 | 26 to 27 |
| | `upload` | 3 of 3 | 1 to 7 | 64 to 85 |
| | `wide` | 4 of 4 | 3 | 47 to 53 |
| 0.3.0 with neither change | `local`, `upload`, `wide` | 1 of 1 each | 1, 4, 3 | 27, 61, 40 |
| With the bound | `local`, `upload` | 0 of 1 each | | 25, 54 |
| | `wide` | **4 of 11** | 1 | 31 to 64 |
| **With the bound, and keepers on the control lane** | `local` | 0 of 3 | | 25 |
| | `upload` | 0 of 3 | | 59 to 60 |
| | `wide` | 0 of 9 | | 29 to 32 |

In one `wide` run of each, `tc` was read once a second for the first 50 s. With 0.2.0 the median machine's queue reached
469 KB, which is 3.8 s, and the deepest 607 KB. Now the median stays near 17 KB for most of the exchange, and the deepest
was 149 KB.

The bound has a price: reading the `wide` table at 4 Mbit/s takes 67 to 71 s, against 62 to 63 s with 0.2.0. Other changes
between the two may have a part in that.

## The bound moved the queue into the process

With the bound alone, `wide` still lost its leader in a third of the runs. The first guess was that a queue of a second
makes every peer look stuck, which would hand out the window again and again. But `tc` showed short queues in three
failing runs, and each leader had kept its lease. It stepped down because no keeper had answered for 10 s.

Calls to keepers shared a connection with slices. When the leader owned a range, a keeper's answer waited behind the
tails already staged for it, and that connection took turns with 24 others. In three runs each, the slowest such call
ran into its limit of 10 s on that connection, and took 0.8 to 1.3 s on the one for commands, where they now go.

## What was not built

| Option | Why not |
|---|---|
| Longer leases and time limits | Every real failure would be noticed later, and the queue can always be deeper |
| Marking control packets for priority | It needs a queue that honours the mark, and one that does is seldom the trouble |
| A small send buffer on each socket | The sum grows with the peers, and one size cannot suit both thin and long links |

Other programs can still fill the queue. That costs [one leader its office](smaller-wire.md#a-leader-behind-another-programs-queue).
