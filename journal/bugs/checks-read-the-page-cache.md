# Checks read the page cache, so a damaged disk passes

Found by a later tester, a model.

**How it showed.** A sector went bad below the file system while its file was cached. `verify` exited 0, and so did the idle checks. After a power cut and one lost machine, part of the table was gone.

**Cause.** Only a look that had failed was followed by one at the disk, and each round of checks kept the file cached.

**The fix.** Every check drops the file's cached pages first. At first a new copy was still checked in the cache as it arrived, though a move, a mirror or a flattening then gave up another for it. It is now synced, and read back from its disk.

**Tests.** The cases `verify-reads-the-cache` and `new-copy-checked-in-cache`. The second counts reads of the disk, and plants no damage.

**Cost.** Each check reads the disk, and each uploaded, copied or flattened file is read once more before it counts. It was not timed.
