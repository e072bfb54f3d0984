# A delta's second copy counted without being read from its disk

Found by a tester (a model).

**How it showed.** A node stored 800 KB of a merge's deltas, and its disk's counter showed 13 KB read. A disk that lost the write would have gone unnoticed at commit. No loss of keys was staged.

**Cause.** Deltas travel as parcels, and only files that came as they are stored were read back. Recovery files, rebuilt segments and files that got their name back were not read back either.

**The fix.** All four are synced and read back before they count. The sender of a mirror's copy no longer counts as checked, since it may have read its cache: the spread copy stays until it has read its disk.

**Tests.** The case `sent-delta-not-read-back`, which counts reads, and one in `replica_repairer_test.cpp` for the sender. No test counts the reads of recovery files, rebuilt segments or renamed files.

**Cost.** Each such file is read once more, and recovery files and deltas before the commit. After a first night's mirror, its senders read their segments once more before the runs go. It was not timed.

**Gap.** The copy that a range's owner makes for itself still counts at commit without being read back.
