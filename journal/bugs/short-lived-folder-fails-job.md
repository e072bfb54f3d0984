# A short-lived folder without input failed a job

Found by a tester, a model, that tried [the fix for moves past every walk](object-dodges-every-listing.md). No release had it.

**How it showed.** With `crawls/*/*.cdx`, workers made folders that held only a log, and moved each to an archive. 7 jobs of 8 failed with "input is missing or has changed".

**Cause.** The watch begins after the second walk. What came between that walk's look and the watch was neither in a walk nor a known arrival, so it failed the job when it left. So did a file that was renamed or taken away in that window.

**Fix.** Leaving is no loss. The watch now follows each name from rename to rename, and judges once, after the last walk. It fails the job only for something that was there when the watch began, is still under a matching name, is older than the listing, and whose inode the chosen walk lacks.
That one rule also covers symbolic links, which had their own.

**Rejected.** To begin the watch before the walk against which leavers are judged: with a steady worker, some folder is always there at that moment, and leaves before the walk reaches it.

**Arrivals.** Twenty jobs each, half `--local` and half `--shared`, on 10,000 files and a writer that adds one every 20 to 40 ms:

| The writer begins | Commits before any watch | With this fix |
|---|---|---|
| a hidden file | 20 | 20 |
| a file with another suffix | 20 | 20 |
| a hidden folder | 20 | 20 |
| a file that matches, against the manual's advice | 8 | 9 |

**Tests.** `input/short_lived_folder_fails_job`, and `WhatComesJustBeforeTheWatchMayLeaveOrBeRenamed` and `ANewFileMayBeMovedPastEveryWalk` in `settled_listing_test.cpp`.

**Cost.** Not timed. A file that dodges every walk by way of folders that are made during the listing is no longer caught: those have no watch, so it looks like one that has left.
