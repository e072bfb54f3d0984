# Losing the leader soon after a follower was cut off wholly stopped three machines

A tester (a model) found it, with [the cut between two followers](leader-lost-after-healed-cut.md). **It is fixed.**

## How it showed

One follower is cut off from everyone for 14 s. Six seconds after it is back, with all keepers caught up, the leader's machine loses power. The other two say that the latest records may be on it, and wait. It showed in one run of about 35, on an overloaded machine.

## Cause

This time the logs were kept. Two seconds after the healing, the leader took its link to that follower for dead, and sent a probe through the third node, where it got no answer either: connections from before the cut were in TCP's backoff.
Ten seconds later the probe timed out. The leader recorded that writes need itself and the third, and died before it could undo that. The follower had lacked no write. The other guesses, a broken watch and a handshake that met the cut, were wrong.

## The fix

Before the leader blames a keeper for a call that was lost, it polls it, which goes round such connections. If the keeper answers one of three polls, the call is only repeated. That lasts 25 s from when the keeper last made progress, so one whose disk hangs is still recorded.

With a single poll it still showed once in 100 runs. The route kept changing, and a poll takes the spare connection only once an earlier one is overdue.

## Tests

`LostDisks.AKeeperThatAnswersPollsCanReplaceTheLeaderThoughACallToItFailed` fails without the fix. The case `leader-lost-after-isolation` then held in 200 runs of 200.

## Cost

A silent machine is recorded as out about two seconds later, and one whose disk hangs after about 30 s instead of 10. Until then the other two cannot both restart without it. No write waits for that record.

## A pause while the leader dies

`leader-lost-during-pause` **stays open.** A second model checked [the argument](snapshot-with-memory-undoes-a-write.md#cost) that it is forced, and looked for what else the two survivors could know:

| Evidence | Why it fails |
|---|---|
| The paused one's clock ran on | A restored machine's clock may be set forward before its processes run |
| The dead one's port refused connections all along | So does a firewall that rejects, and a machine without power refuses nothing |
| etcd has the write | Its members lie on the same two machines |
| A longer span than 4 s | Every write after a machine stops waits that long, and a longer pause still shows it |
| Serving only reads | The read is what would be stale |

So the choice is between this wait, with two of three machines at fault, and a lost write. To undo the watch would bring the loss back. A fourth machine removes both.
