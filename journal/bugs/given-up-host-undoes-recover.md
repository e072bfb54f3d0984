# A host that was given up came back and undid `cluster recover`

**How it showed.** Found by a later tester (a model). Most keepers were given up, and two hosts added. One of the old hosts returned with a revision that the rest had missed. Every cluster file went back to it, and after a restart nothing served.

**Cause.** Revisions that were made without most keepers stayed unconfirmed, so any confirmed one outranked them.

**Fix.** Once the cluster has a leader again, `cluster recover` confirms them with a revision 1,000 higher, above those that the lost keepers may have.

**Later.** A host that returned before `recover` ended still prevailed, so [that step now comes first](host-back-during-recover-undoes-it.md).

**Tests.** `tests/cases/catalogue/given_up_host_undoes_recover.py`.

**Cost.** The revision jumps after such a recovery.
