# A failed backup's claim blocked all later ones

A tester, a model, found it.

**How it showed.** On a store without conditional PUT, a backup failed while it wrote its index. Every later one was refused until the claim was deleted by hand.

**Cause.** Each try has other bytes, so it took the dead try's claim for a rival's.

**Fix.** A claim now holds the bytes. A later writer puts those in place of its own, which is safe even if the first is only slow, and the command then builds on that index. Exports share the code. Two writers that both die were [mended later](dead-export-leaves-claim.md).

**Test.** The case `failed-backup-blocks-all-later-ones`.

**Cost.** One more listing for each claim.
