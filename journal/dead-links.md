# Going round dead and lossy links

Every range needs every origin, so one dead link stops all of an owner's ranges until its calls go through a third node.
That used to begin only after the link had been given up: 4 s among 16 nodes, and about 12 s among 1,000, each time that a link
died. A link that lost most packets was never given up, since one of six fresh connects sufficed.

A short fixed limit would not do. On some overlay networks the first packet to a peer is held up for seconds while a job makes its million connections.

## The rule

| Step | When |
|---|---|
| A connection is in doubt | A dial is silent for 0.25 s, or an open connection for 1.25 s and two fresh connects go unanswered. Both waits grow by four times the node's recent time to connect |
| Three other nodes ping the peer | While it is in doubt. A node earns one such search a second, and gets one back for each link that stays dead. If the peer's own calls came relayed, that relay is taken with no search |
| The link is given up | A ping has come back over two hops, and the direct one is still silent. A request that never left goes again by itself |
| It is used again | After one ping, or after a relapse ten in a row of which none had to be sent again |

A network that is slow all over slows the two hops more than the one, so no limit has to fit it. The old limit, which still grows with the
cluster, now applies only if no third node reaches the peer either. The leader declares such a node lost within 5 s in any case.

## What each step gave

    python3 -m bench.fault_timing --input DIR none-local cut-third cut-third-leader lossy-third flap-third

2 GB of `urls` on 16 nodes at 5 Mbit/s. One node's links to five others are dead, lose 60% of packets one way, or work and die by turns of 10 s.
Seconds to commit, each a single run, on a machine of 32 cores whose load is in the last column. With no fault: 67.3 to 68.7, and 72.4 beside the first row.

| | Dead | The leader's dead | Lossy | By turns | Load |
|---|---|---|---|---|---|
| Before | 75.1 | 84.9 | 89.5 | 70.4 | 45 to 170 |
| The race against two hops | 70.5 | 72.4 | 78.8 | | 46 |
| Two missed connects suffice | | | 78.0 | 69.0 | 47 |
| With [the new rule for races](owner-health.md) | | | 74.6 | | 57 |
| Rows of pings, and no relaying over a link that one goes round oneself | | | 69.2, 73.3 | | 83 |
| Searches earned back later, one ping after a first outage | 71.1, 75.4 | 72.1, 80.2 | 79.3, 79.9 | 69.0 | 170 to 200 |

In the last row, the four slower runs began together with a rig of 64 nodes, and their links were half empty for 20 s. Its first-outage rule may also
have cost the lossy case something: see the end of [owner-health.md](owner-health.md) for a later run. 2.6 GB of `cdx` took 61.6 s with dead links and 65.3 s with
the leader's, against 57.7 (load 220).

**A wrong guess:** that lossy links were doubted too seldom. The stalls of 30 s came from relays that had a lossy link to the same node, and from
going back to a link after one lucky ping.

## Slow first packets

`cold-paths` has 64 nodes drop each other's packets for 1.5 s from the first. The job took 33.7 s before, 24.5 s with the race, and 28.3 s with the last row
(12.4 s on warm paths; load 150 to 420, so these say only that it did no harm). About 4 of a node's 60 links were relayed for a moment. With no fault on crowded links,
15 of 4,032 were. None of this has run on a real network of that kind.

## A relay that fails once the link is back

`leased_cut_off_on_three` cuts one machine off a second after another has returned. For a moment after a cut heals, its old connections are silent, so calls go round. Those that were
open when the relay was cut off waited out their 10 s, although the direct link worked again. By then the leader had given up its term, and no other could be chosen without the absent keeper.

Now a node releases its calls to a silent relay if one of them no longer needs it.
None of four runs passed before this change, and three of four after it. The fourth had another cause, which is still open: the returned keeper was on record as out, and 1.8 s was too soon for it to count again.

Two of four later runs failed so, on an overloaded machine. The leader and the returned keeper may not end that record by themselves: if the leader's machine then went back to a snapshot, it and the absent one would elect without their writes.
[Catching up over the spare connection](bugs/returned-keeper-does-not-count-yet.md) shortens the window, but cannot close it. The case `returned-keeper-does-not-count-yet` forces the order.
