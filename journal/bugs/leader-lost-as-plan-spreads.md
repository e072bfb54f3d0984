# Nodes went on asking a lost leader for the plan

Found by a tester (a model).

**How it showed.** The leader was paused just as the exchange began. Under the next leader the job stood still for over 76 s.

**Cause.** Each thread that needed the plan asked in turn, for 20 s, and asked the leader that it had known on entry.

**Fix.** A call that a node makes on a leader's behalf ends when another node commands, and is made again (`src/node/commander.h`). That covers the plan, the places of a list's chunks and the pages of takedowns. A request for funds is dropped likewise.
If the new leader lacks the plan, all threads that waited for it learn so at once.

That first made 2 runs of 6 fail with "no node is up to read": the ranges failed together, every node rested for over 5 s, and this counted against `--patience 5s`. Such failures now rest no node. The case had let a failed job pass, and now requires a commit.
If all nodes rest for another reason, `Sourcing::assign` still counts that as an outage.

**Test.** The case `leader-lost-as-plan-spreads`, whose job now committed 9 s after the pause. The other calls have no case of their own.

**Cost.** A plan that was on its way when the leader changed is fetched again.
