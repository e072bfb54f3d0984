# A copy of a job's folder makes a node delete the real files

Found by independent testing of 0.6.0, by a model. A later tester, also a model, showed the second half.

**How it showed.** After `cp -a data/JOB data/JOB.bak` and a start, all stored files were deleted from the real folders while `ls` said `mirrored`. And a drain deleted the last copy of a range, which had been put back by hand.

**Cause.** A folder's name was parsed up to its first other character, so `JOB.bak` loaded as JOB. Each of its files looked like a leftover of a crash, under a path in the real folder. Anything called `run-*` was deleted as a stray.
And a job's folder was removed with all its content when the last file that the node knew of went.

**The fix.** A name counts only if writing it out again gives the same letters (`node/stored_file.cpp`). Anything else is logged as `file_ignored` and left alone. A folder is removed only if it is empty.

**Tests.** The case `copy-of-job-folder-deletes-table`; `WhatNoNodeNamedIsNeverTouched` and `AFileThatWasJustPutBackOutlivesTheRestOfItsFolder` in `store_content_test.cpp`.

**Cost.** None.
