# The snapshot of a sole keeper undoes a rollback of all

Found by a model that read the code, and shown on the program by a second. **It is fixed if a keeper with the later writes is heard.**

**How it showed.** `cluster recover` had left A as the only keeper of three. All were rolled back to before that, and committed a table. A then returned to a snapshot from after the recovery, and the table was gone.

**Cause.** A's records say that B and C were given up, so their writes passed for those that the recovery had dropped.

**A wrong proof.** It was first held that no fix exists, since these two histories leave the same records.

| History | Order | What is promised once all run |
|---|---|---|
| 1 | A is recovered alone, and writes. All are rolled back. B and C write. A returns to its snapshot | The writes of B and C stand |
| 2 | B and C write, and go down. A is recovered alone, and writes. B and C return | The writes of A stand, since B and C were given up |

But sequence numbers tell the time, and a clock need not choose which writes to drop. It can make the cluster wait.

**Fix.** A gap notes when it was made. While one keeper writes alone, a keeper that has written after the gap which gave it up stops the election, and ends the term of a leader that hears it later.
Commands name the two histories. Such an election first waits for all keepers to answer or fail, since one is a quorum at once. With two keepers or more, the second shows the fork, as [before](abandoned-history-undoes-restored-cluster.md).

**Left.** While B and C are silent, A cannot tell the first history from the second, in which it must serve alone. The rule also needs the clocks that the manual asks for after a rollback.

**Tests.** The case `sole-keepers-snapshot-undoes-rollback`, and `Descent.ASoleKeeperWaitsForOneThatHasWrittenSinceItWasGivenUp`. `sole-keepers-snapshot-serves-alone` is expected to fail.

**Cost.** A sole keeper's election takes up to 3 s more for each round that silent keepers miss. It waits for the operator if those that were given up ran on behind a cut and wrote, or if their leader's clock was ahead by more than the time from their last write to the recovery. A gap has one more field.
