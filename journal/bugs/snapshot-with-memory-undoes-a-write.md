# A snapshot with its memory undid a write, on three machines

Admitted in [going-back-in-time.md](../going-back-in-time.md). A model checked that argument, and showed the bug on real processes. **It is fixed.**

## How it showed

C is cut off. A and B confirm a takedown. B dies, A returns to a snapshot that has its memory, and the cut heals. A and C had never restarted, so both were believed, and `cat` gave the key that was taken down.
The case `snapshot-with-memory` stops A's processes as the snapshot, and lets a twin on a copy of its disk live its future.

## The fix

A's clock may have gone back with it, but C's did not. So belief is now a lease (`src/catalog/keeper_watch.h`).

- Keepers of an odd number poll one another every 0.4 s, from memory, so a slow disk does not matter. One is believed only while it has heard from a majority in every span of 3.9 s since a leader verified it.
- It reports the latest write that it has heard of. If neither etcd nor an answering keeper has that, it is not believed.
- A write that only a bare majority knows of is confirmed once another keeper hears of it, or once that majority has told the other of no earlier write for 4 s.

So C either knows of the write or knows that it was out of touch, and A and C wait for B. Once the record of who is out has passed that wait, later writes need none. The record itself is written at once, since it lets the rest restart.

This assumes that C's clock runs, since a machine whose clock was stopped has gone back in time too. It also assumes that A is not restored twice within 4 s.

## Earlier attempt

A keeper was believed for 90 s after any leader's call. That only narrowed the gap, and made two machines wait if their election took longer. It is gone, also for four and six keepers, whose quorums share two.

## Tests

The case `snapshot-with-memory`, and `src/catalog/keeper_watch_test.cpp`, which tries 2,000 seeds of cut links.

## Cost

With three keepers, or five of which two are down, writes wait until 4 s after a keeper's last poll. The leader's thread waits with them; opening a table does not. Three keepers make 15 small calls a second, and five make 50. Keepers' messages have new fields. Nothing was timed.

**Two of three that lose touch for 4 s while the third dies now wait** (the case `leader-lost-during-pause`, which is expected to fail). Some such wait is forced. Take a run in which B dies, A is paused and nothing is written. Take another in which C is cut off, A and B
confirm a write, B dies, and A returns to the moment of that pause. A and C see the same messages in both, so to serve in the first is to be wrong in the second. The only choice is the span, which is also how long a write must wait. It equals the silence after which a node is given up.

**Left.** A cut between A and C, with neither paused, could be told from a restore by comparing how long each has run. A keeper that stops on SIGTERM could give its lease back, which would spare the wait. Neither is built.

## The other limits, checked

A second model checked these: [blackouts and two of four](blackout-waits-for-operator.md), [giving up the last copy](recover-hides-a-restored-keeper.md), and [disks that were given up](given-up-disks-outvote-a-commit.md#what-cannot-be-had).
