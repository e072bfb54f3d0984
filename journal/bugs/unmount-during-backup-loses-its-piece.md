# A lost mount left a confirmed backup without a piece

A tester, a model, found it.

**How it showed.** One machine lost its mount during `backup --from-scratch --keep 1`. The command exited 0, and deleted the last good backup.

**Cause.** The node checked the root's identity only before its step, and then made the folders anew on its own disk. The publication never looked for the pieces.

**Fix.** Only the survey makes a folder, and each step checks the identity afterwards too. Every piece is read back, and just before it writes the index, the publishing node lists the files and requires each chain's bytes.

**Test.** The case `unmount-during-backup-loses-its-piece`, and `Backups.NoneIsPublishedWithoutItsPieceAndTheLastStays`.

**Cost.** One more look-up a step, and one more listing a backup. Each backup now reads all files that it needs, about one copy of the table; see [backup-rests-on-rot](backup-rests-on-rot.md).
