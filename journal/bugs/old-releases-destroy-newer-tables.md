# Old releases destroy newer tables

Found by independent testing of 0.6.0, by a model.

**How it showed.** Three seconds of release 0.4.0 or 0.3.0 on a folder that 0.6.0 had written renamed both copies of every new segment as damaged. The table was then unreadable for good.

**Cause.** A folder's `identity` file is the guard against a later version, but it still said version 1 after two changes of the key file's format.

**The fix.** It now says version 2, which every earlier release refuses before it reads a file. A node rewrites version 1 as it starts, in one rename, and draws on the keeper's reserve if the disk is full.
The folder's [founding](another-catalogue-overwrites-the-real-one.md) is written first, so a start that is cut off between the two does the same again.

**Tests.** `src/node/data_folder_test.cpp`, and the case `going-back`, which starts the real 0.4.0.

**Cost.** One start of this release is final: 0.6.0 refuses the folder too.
