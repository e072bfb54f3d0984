# One failed sync stopped a node, and setting a file aside was not synced

Found by reading, by models.

**How it showed.** Only in unit tests. A stored file whose sync failed at a node's start kept the node from starting, with all its other files. And a damaged file was renamed without a sync of its folder, so after a power cut it would count as a copy until its next check.

**Cause.** The sync in `Store::load_file` was outside the handling of a disk's errors. `Store::set_aside` had none.

**Fix.** A file whose sync fails is synced again and read from the disk, since the kernel may have dropped its pages. If that fails too, it is set aside. Setting aside syncs the folder.

**Test.** `SyncTest` in `store_failing_calls_test.cpp`.

**Cost.** One sync for each damaged file.
