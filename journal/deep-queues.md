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

## The opening burst

After 0.5.0, `wide` lost its leader again, always within seconds of the job's start. All nodes then dial each other and ask for heads at once, before any window has been measured. Handshakes
pass uncounted, each of a machine's two processes could add 64 KiB, and TCP, which had seen no queue on these connections, sent 30% of one machine's bytes again. With a second in each queue, a renewal of the lease
takes two. So the leader either blamed its own link or ran out of lease.

The job now gets 52 ranges where 0.5.0 planned 26, so each owner opens two at once. The count is rounded down to a multiple of the nodes. Some runs of 6bc7c7c have the 52 already, and why it rose was not found.

The window now starts at 16 KiB. These are the first 12 s of the case, with the builds side by side on 14 busy cores:

| Build | Runs that lost the leader | Peak of the machines' mean queue, KB |
|---|---|---|
| 0.5.0 | 3 of 6 | 65 to 108 |
| 6bc7c7c | 5 of 6 | 71 to 173 |
| 38f7d88 | 5 of 6 | 108 to 136 |
| af95e82 | 4 of 6 | 105 to 132 |
| Starting at 16 KiB | **1 of 6** | 57 to 82 |

In 26 more such runs with 16 KiB, none lost it, and the whole case passed 4 of 4.

| Also tried | Result |
|---|---|
| Starting at 32 KiB | 3 of 18 lost the leader |
| Starting at 8 KiB | 0 of 13, but the queues were nearly as deep. The rest is traffic that the window does not count |
| The leader blames its link only if nodes are a second later still | With 64 KiB, 1 of 4, and with 16 KiB, 1 of 24. The lease ran out instead. Not kept |
| The lease's gap of half a second counts from the request, not from the reply | With 32 KiB, 0 of 16 against 2 of 16. Too few to tell, and not built |

So a lease can still run out in that burst on a starved host.

The gap now does count from the request. Seven later runs of `wide` on a busy machine kept their leader, which is too few to say that a loss in one run of 32 is gone.
It is not: at 1ec8384, one run of 23 lost its leader when the lease ran out, with a load of about 140 on 32 cores.

## What was not built

| Option | Why not |
|---|---|
| Longer leases and time limits | Every real failure would be noticed later, and the queue can always be deeper |
| Marking control packets for priority | It needs a queue that honours the mark, and one that does is seldom the trouble |
| A small send buffer on each socket | The sum grows with the peers, and one size cannot suit both thin and long links |

Other programs can still fill the queue. That costs [one leader its office](smaller-wire.md#a-leader-behind-another-programs-queue).
