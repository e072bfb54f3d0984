# An old client confirmed a nearly empty backup

A tester, a model, found it.

**How it showed.** A client of release 0.8.0 backed up through upgraded nodes with `--keep 1`. It exited 0, and nothing could be restored. No release had this bug.

**Cause.** The fix of [backup-of-long-bounds](backup-of-long-bounds.md) took the start out of a span's reply, by which the old client files them. The publishing node trusted its list.

**Fix.** That node now adds the spans up itself. Nodes also refuse the backup of a client that would not have its pieces checked.

**Test.** The case `old-client-makes-empty-backup`, and `Backups.NoneIsPublishedWhoseSpansLackKeys`.

**Cost.** Clients that make backups must be upgraded.
