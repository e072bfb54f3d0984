# A place that backups had left was restored as the latest

Found by a tester, a model.

**How it showed.** A table's backups were copied to a new folder, and went on there. `restore` from the former folder exited 0, and served keys that were taken down since.

**Cause.** The [record of the series](second-mount-restores-old-backup.md) was asked only for a name without a record of its own.

**Fix.** The latest of all those records counts.

**Test.** The case `former-place-restores-old-backup`.

**Cost.** If two copies of one place are both in use, `backup` warns at each change between them, and the restore of the one that was written first needs `--backup N`. Places that were begun apart are not affected.
