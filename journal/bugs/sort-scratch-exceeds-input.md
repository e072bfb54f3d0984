# `sort` needs twice the scratch that it states

Found by independent testing of 0.6.0, by a model.

**How it showed.** One key of 1 MB at `-S 24M` was enough.

**Cause.** The long key forced several passes, and a merge freed its runs only after it had written the whole result.

**Fix.** After each 4 MiB that it writes, a merge gives back the blocks that it has read. Like the freeing of whole runs, that needs a file system which can punch holes. A node's runs are left as they were, since no promise is made of their space.

**Cost.** One more read of an index slot for each block, in passes before the last. Not timed.

**Test.** The case `sort-scratch-exceeds-input`.
