# After a restore, a new takedown passed for one that was lost

**How it showed.** Found by a tester (a model). After a restore and a new takedown, a table had the `ETag` that it had under a lost takedown, so caches got 304 and kept the keys. And an export by nodes that was resumed kept parts from before, with taken-down keys.

**Cause.** The `ETag` and the export's draft were named by a hash of the takedowns' numbers. Those count from 1, and a restored catalogue gives them out again.

**Fix.** The hash is of each takedown's random request id.

**Tests.** The cases `etag-survives-restore-and-takedown` and `resumed-export-keeps-lost-takedown`.

**Cost.** A table with a takedown since its last job gets a new `ETag` at the upgrade, and an export of it that was cut short begins again.
