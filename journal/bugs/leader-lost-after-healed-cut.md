# Losing the leader soon after a cut had healed stopped three machines

A tester (a model) found it. It came with [the keepers' polls](snapshot-with-memory-undoes-a-write.md). **It is fixed.**

## How it showed

Two followers are cut off from each other for 14 s. Six seconds after that has healed, with all keepers caught up, the leader's machine loses power. The other two served nothing until it returned.

## Cause

Polls were ordinary calls. After a cut, those go on through the relay, which is the leader, while the pair's own connection sits in TCP's backoff or the route rests. With the leader gone, no poll was answered for 4 s,
so both watches broke, and only a leader can verify a keeper again.

## The fix

While the usual way leaves polls unanswered for 0.7 s, each is also sent straight to the peer on a spare connection (`src/net/spare_lane.h`). That connection is replaced when it is as late. A poll may arrive twice,
and its lease still counts from when it was made, so the argument for the watch stands.

## Tests

The case `leader-lost-after-healed-cut`.

## Cost

Nothing while polls are answered. A keeper that is down or cut off is dialed up to 2.5 times a second more by each other keeper. No format or protocol changes. Nothing was timed.

**Left.** The election's own calls still wait for the old connection, which costs time only. With a follower that was cut off from everyone, [it still showed once](leader-lost-after-isolation.md).

## A unit test that failed now and then

`LostDisks.AMachineRestoredFromABackupAndALaggingOneFormNoQuorum` failed once under load, and the polls were suspected. Its log shows another cause. The leader had recorded that a write needs n1 and n2. The test
waited for n0 to be verified, but not for it to be let back in, and then stopped n1, so the refusal to lead was right. It now waits until n0 and n2 have caught up, as `cluster status` means it.
With sleeps put in to force that order, the old test failed 3 of 3 runs with the same message, and the new one passed 3 of 3. A longer stop of n0 alone did not show it.
