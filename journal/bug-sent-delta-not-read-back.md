# A delta's second copy counted without being read from its disk

Found by a tester (a model).

**How it showed.** A node stored 800 KB of a merge's deltas, and its disk's counter showed 13 KB read. A disk that lost the write would have gone unnoticed at commit. No loss of keys was staged.

**Cause.** Deltas travel as parcels, and only files that came as they are stored were read back. Recovery files, rebuilt segments and files that got their name back were not read back either.

**Test.** The case `sent-delta-not-read-back`.
