# The catalogue: etcd, and records beside the data

## The problem

etcd 3.4.23 loses an acknowledged write if a member that has it returns with an empty or old disk and forms
a quorum with a member that lags, while the third is down. `LostDisks.SixKeepersOutvoteADiskThatWasRolledBackUnseen`
reproduces that on real members, and reads the older value back from etcd. A lost commit would mean a table
whose old version has been deleted and whose new one nobody knows.

## Who is the authority

| Option | Verdict |
|---|---|
| etcd alone, with members that rejoin | Cannot see a rolled-back disk, and cannot survive the loss of etcd |
| Records written beside the data after the commit | A crash between the two leaves a confirmed write in etcd only |
| A majority of keepers sync each write before it is confirmed | Chosen. A write of 200 bytes takes 5 ms in all |

Each write has a stamp (epoch, sequence). A new leader fences a majority with a higher epoch, takes the highest
stamp among them and etcd, and stores that state on a majority under its own epoch before it serves. Without
that last step, a write found on one keeper could be served and then vanish under the next leader.

**Three keepers have etcd's own flaw.** The first plan was one keeper on each etcd machine. But "0 is old, 1
lags, 2 is down" looks exactly like "power was cut everywhere and 2 is destroyed", and the second must be
served. No rule on three machines separates them. Three things narrow the gap:

- With six machines or more there are six keepers. Two majorities of four share two, so one unseen old disk
  changes nothing, and any two keepers may be down. The price is six copies of each write on the wire.
- A log holds its own inode number and birth time, so a restored copy knows that it is one.
- After a majority has a write, the leader waits up to 50 ms for the rest, so a healthy keeper rarely lags.

Distrusting every keeper that has restarted was considered and dropped: with one machine destroyed, a plain
restart of a second would stop the cluster for good.

## When an etcd member rejoins

| Option | Verdict |
|---|---|
| Always, if a quorum runs without it | Every restart then leaves etcd for a moment with two members and no spare, and the loss of one needs a replacement machine |
| If its disk is empty or a copy, or etcd gives up on it | Chosen. etcd exits by itself when the leader remembers entries that the disk lacks |

An empty member cannot tell a new cluster from one whose other members are down, and etcd's client port says
nothing without a quorum. Hence the beacon port: etcd is founded only when *all* members show that they have no
disk of their own. The same signal lets a lone survivor give up its disk, so the loss of most of etcd needs no
special command. The price is that a new cluster needs all three etcd hosts up once.

## The cost of asking who leads

When a leader dies, every node asks etcd on a fresh TLS connection. `build/catalog_bench`, 200 calls a run, on a
shared machine with a load of 4 to 40:

| Handshake | Client CPU a call | Median time | Bytes |
|---|---|---|---|
| OpenSSL's default groups (one run) | 5.9 ms | 12.0 ms | 4,272 |
| With session tickets (one run) | 4.8 ms | 10.5 ms | 3,650 |
| P-256 only (three runs) | 1.7 to 2.0 ms | 4.3 to 5.7 ms | 4,210 |
| P-256 only, with tickets (three runs) | 1.2 to 1.3 ms | 4.1 to 4.8 ms | 3,580 |

The first guess was that certificates were the cost, so tickets came first. A profile then showed generic
big-number code: etcd picks P-384 when it is offered. Offering only P-256 is one line. Tickets saved another
half millisecond for 25 lines, and nothing on a node's first call, so they were removed. They are in
"Tell rot from a power cut in a keeper's last record, and test the keepers" (e3ac5f0).

## Faults found by tests

- A flipped bit in a keeper's *last* record passed for an append cut short by power loss, so the keeper forgot a
  confirmed write and still counted. Flipping each byte of a log in turn found it. A bad last record now counts
  as unfinished only if it is short or has a sector of zeros.

## Fault runs

`build/catalog_faults SEED 60 NODES` stops, pauses, empties, restores and rolls back machines, and wipes all of
etcd, while leaders write without pause. Seeds 1, 3 and 5 ran with 4 nodes, and 2, 4 and 6 with 8: 118 faults,
199 terms and 25,596 writes, none lost. The keepers are called in-process there, and faults come one at a time.
With the repair from the keepers taken out, two of three 25-second runs (seeds 1 to 3) reported a lost write.

## A thousand nodes at once

At first `cluster up` started etcd and the nodes together, and every node stood for election. With 1,000
nodes, their handshakes kept etcd from electing its own leader: the logs held 3,958 "no quorum" lines. Now
nodes start once etcd serves, and only the keepers and about a dozen random others stand at a time. One run
each, on a shared 32-core machine whose load was not the same:

| | Load | `cluster up` | Leader killed, until 999 are up | "no quorum" lines |
|---|---|---|---|---|
| Before | 90 to 101 | 19.1 s | 10.8 s, two elections | 3,958 |
| After | 64 | 4.9 s | 6.1 s, one election | 0 |

## Why the leader checks etcd

etcd does not check its own database, so each write stores a digest of all records, which a leader compares. Members that have run for 30 s with none serving keep their files as `member.old`, and found a new etcd.
