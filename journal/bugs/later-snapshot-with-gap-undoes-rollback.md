# One machine's later snapshot, with a gap in it, undid a rollback of all

Found by a tester, a model, that tried [the fix without a gap](later-machine-snapshot-undoes-rollback.md). **It is fixed.**

**How it showed.** All machines were rolled back, and the cluster committed. One then returned from a later snapshot, which was taken after etcd had begun anew. With etcd's folders lost, it won against three sound keepers, which kept
their records in `later-records/`. With etcd there, the cluster waited.

**Cause.** `judge` took a further gap, noted on a keeper's own host, for a decision to go on without the others. But the note is part of a whole machine's snapshot.

**Fix.** If that history could not have been written without the others, their hosts would have noted the gap too, and a keeper behind its host's note is not sound. So sound keepers show that either all of their machines went back, or the one did.
Unless etcd is with the one, the numbers now decide, and the loser is kept in `later-records/`. A gap of `cluster recover`, which needs none of those given up, wins as before, and so does one among copies.

**Tests.** The case `later-snapshot-with-gap-undoes-rollback`, which failed before, and `Descent.OneMachinesGapDoesNotOutweighKeepersThatWouldHaveSeenIt`. `Descent.AGapPassesOverWritesOnlyIfItWasMadeOnTheseHosts` modelled `recover` by a gap alone,
which is this very bug. It now has the rule that `recover` writes, and a set of copies.

**Cost.** If most machines return whole to an abandoned history while etcd is lost, they now outvote the one that is left, as they do without a gap. The disks are the same in both runs.
