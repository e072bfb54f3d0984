# A power cut brought cleared files back

A tester, a model, found it.

**How it showed.** After `backup --from-scratch --keep 1` and a power cut of the place, all old files were back, with the removed keys.

**Cause.** No folder was synced after the deletions.

**Fix.** Clearing ends with a sync of both folders. Exports' drafts were not changed.

**Test.** The case `blackout-revives-cleared-backup`.

**Cost.** Four syncs of folders a backup.
