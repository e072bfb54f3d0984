# Lifted takedowns stayed in backups

A tester, a model, found it.

**How it showed.** After 2,600 lifts between two backups, a restore hid 448 of those keys again. No release had this bug.

**Cause.** The leader forgets the longest lifted, and the fix of [older-backup-loses-its-takedowns](older-backup-loses-its-takedowns.md) took them for lost.

**Fix.** Ids are counted from 1 and the last is never forgotten, so one whose id is a gap has been lifted. A carried one loses its id. A rebuilt cluster that forgets takedowns of its own before its first backup can still end a lost one with the same id.

**Test.** The case `lifted-takedown-stays-in-backups`.

**Cost.** None.
