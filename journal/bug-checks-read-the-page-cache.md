# Checks read the page cache, so a damaged disk passes

Found by a later tester, a model.

**How it showed.** A sector went bad below the file system while its file was cached. `verify` exited 0, and so did the idle checks. After a power cut and one lost machine, part of the table was gone.

**Cause.** Only a look that had failed was followed by one at the disk, and each round of checks kept the file cached.

**The fix.** Every check drops the file's cached pages first. A new copy is still checked in the cache as it arrives, and first read from its disk by the scrubber, by `verify`, or by a job that builds on it.

**Test.** The case `verify-reads-the-cache`.

**Cost.** Each check reads the disk. It was not timed.
