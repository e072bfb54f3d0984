# No backup had a view's takedown

Found by a tester, a model.

**How it showed.** After its tables were restored on a new cluster, a view served the keys that had been taken down on it.

**Cause.** A backup saves the takedowns of its table, and a view's were not among them.

**Fix.** That of [the open tables](view-takedown-leaves-tables-open.md). A restore adds it as the table's own. A backup that 0.8.0 made still lacks it.

**Test.** The case `takedowns/backup_lacks_view_takedown`.

**Cost.** None of its own.
