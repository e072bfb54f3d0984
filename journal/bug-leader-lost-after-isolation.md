# Losing the leader soon after a follower was cut off wholly can stop three machines

A tester (a model) found it, with [the cut between two followers](bug-leader-lost-after-healed-cut.md). **It is open.** No data is lost.

## How it shows

One follower is cut off from everyone for 14 s. Six seconds after it is back, with all keepers caught up, the leader's machine loses power. The other two say that the latest records may be on it, and wait.

With polls on a spare connection, it showed in 1 of 30 runs, on an overloaded machine. That run's logs were deleted before they were read, and the next 29 held, so **the cause is not known**.

## Guesses, none checked

- A call from before the healing times out late, so the leader records the follower as out again just before it dies.
- The load held both followers' polls up for 4 s, which would be the open `leader-lost-during-pause`.
- The spare connection's handshake met the cut, and was left to its time limit.

## Tests

The case `leader-lost-after-isolation`, which is expected to fail and can miss.
