# The snapshot of a sole keeper undoes a rollback of all

Found by a model that read the code. **It is open, and no fix exists.** A second model checked the proof, and showed it on the program.

**How it showed.** `cluster recover` had left A as the only keeper of three. All were rolled back to before that, and committed a table. A then returned to a snapshot from after the recovery, and the table was gone.

**Why no fix exists.** Let A be down while B and C write, in both of these histories.

| History | Order | What is promised once all run |
|---|---|---|
| 1 | A is recovered alone, and writes. All are rolled back. B and C write. A returns to its snapshot | The writes of B and C stand |
| 2 | B and C write, and go down. A is recovered alone, and writes. B and C return | The writes of A stand, since B and C were given up |

Each side has the same records in both: a common past, and then its own writes. Only the order in time differs, and a clock cannot decide which confirmed writes to drop.
To wait would keep both, but the second history is the ordinary return of machines that were given up, after which the cluster must go on serving. So A wins, and B and C keep their records and files in `later-records/`.

**Other abandoned histories** [lose, or make the cluster wait](abandoned-history-undoes-restored-cluster.md), also after [many elections](many-elections-hide-abandoned-history.md).

**Test.** The case `sole-keepers-snapshot-undoes-rollback`, which is expected to fail.
