# A keeper that had returned from a cut took seconds to count again

**Found by** `leased_cut_off_on_three`. **It is rarer now, but stays open.**

## How it showed

Of three machines, one is cut off and recorded as out, so writes need both of the others. It returns, and 1.3 to 2.2 s later another is cut off. If the record still stands, the cluster waits for that machine.
Release 0.7.0 has the same window: two of its eight runs stopped so. None of the eight passed, but the scenario was written for 0.8.0.

## Where the time went

Catching up and ending the record can take under 0.1 s. Every failure followed a cut of about five seconds in which the keeper was recorded as out. That happened 13 times in 48 runs, and 10 of those failed.
The leader's probe then lay on the old connection, and by TCP's backoff the next resend is due about 6.5 s after the cut began. That is inferred from the code and the times in the logs; no packets were traced.
Heartbeats take the [spare connection](node-stays-down-after-healed-cut.md), so the node already showed as up. Cuts of 18 s caused no failure.

## The change

The leader polls a keeper that has failed five times a second, and calls it once a poll is answered. Until the keeper counts again, those calls also take the spare connection if the usual one is overdue.
The end of the record is then written at once, not at the next look 0.2 s later.

Who counts, and when, is unchanged. What is new is that a call may arrive twice:

| Call | A second copy |
|---|---|
| A probe | Changes no record |
| A verification | Names one incarnation, so it acts as a late first copy would |
| A write that a quorum already has, up to 64 KiB | Is refused, since it names the write before it |
| A write that awaits its quorum | Is not sent. On a change of config, only the first answer names the read leases |
| A fence, or a page of the whole catalogue | Is not sent. So an empty or restored disk is filled over the usual connection |

## Results

Eight runs at a time, on 32 cores with a load of 50 to 230, which was not the same for both rows.

| | Runs that failed | Recorded as out in a short cut | Of those, back before the next cut | After |
|---|---|---|---|---|
| Before | 10 of 48 | 13 | 3 | 1.2 to 1.8 s |
| After | 1 of 48 | 27 | 26 | 0.2 to 1.1 s, median 0.46 |

`LostDisks.AReturnedKeeperCountsAgainWithoutItsUsualConnection` fails without the change. A first version left the verification on the usual connection, where its failure would make the keeper count as behind again. Its runs are not in the table.

## Cost

Nothing while all keepers answer. A silent one gets five more polls a second from the leader, and a leader that resigns meanwhile takes up to 0.2 s longer. No format or protocol changes.

## Left

In the one failure, the leader gave up its link to the *other* required keeper just as the cut healed. That machine had been cut off in the turn before. The write that ends the record needs it, and seems to have waited on that link.

The window [cannot be closed](../dead-links.md#a-relay-that-fails-once-the-link-is-back), since only the required keepers may end the record. The case `returned-keeper-does-not-count-yet` forces that order, and still fails.

For that order no fix exists. Let A and B be required, and C be frozen with its clock. In one history B is paused at a moment t, and C resumes. In the other, A and B confirm a write after t, A returns to a snapshot of t with its memory, B is paused, and C resumes.
A and C have the same state and get the same messages in both. If they serve in the first, they lose that write in the second, after one machine's return in time. Only the time after C has reached both others can still be shortened.

To record a keeper as out only after a minute would spare short cuts this window. But for that minute the other two could not restart by themselves, which three machines promise, and `test_three_machines_that_lost_one_go_on_and_restart` demands. So it was not built.

`leased_leader_cut_off_on_three` has since failed with the same signs, in its one run at 267f4d88. After a cut of 8.2 s, the old leader took 5 s to show as up, and was still behind then. The new leader was cut off 1.0 s later.
