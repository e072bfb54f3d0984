# The snapshot of a sole keeper undoes a rollback of all

Found by a model that read the code. **It is open.** A second model checked the proof, and showed it on the program.

**How it showed.** `cluster recover` had left A as the only keeper of three. All were rolled back to before that, and committed a table. A then returned to a snapshot from after the recovery, and the table was gone.

**Why no fix exists.** Let A be down while B and C write, in both of these histories.

| History | Order | What is promised once all run |
|---|---|---|
| 1 | A is recovered alone, and writes. All are rolled back. B and C write. A returns to its snapshot | The writes of B and C stand |
| 2 | B and C write, and go down. A is recovered alone, and writes. B and C return | The writes of A stand, since B and C were given up |

Each side has the same records in both: a common past, and then its own writes. Only the order in time differs, and a clock cannot decide which confirmed writes to drop.
To wait would keep both, but the second history is the ordinary return of machines that were given up, after which the cluster must go on serving. So A wins, and B and C keep their records and files in `later-records/`.

**Other abandoned histories** [lose, or make the cluster wait](abandoned-history-undoes-restored-cluster.md), also after [many elections](many-elections-hide-abandoned-history.md).

**The gap in that proof.** Another model found that clocks tell the two histories apart: the writes of B and C are dated after A's recovery in the first, and before it in the second. The manual already asks for set clocks after a rollback, and a clock need not choose which writes to drop. The fix left to try is to wait for the operator when given-up keepers bring confirmed writes that are dated after the recovery.

**Test.** The case `sole-keepers-snapshot-undoes-rollback`, which is expected to fail.
