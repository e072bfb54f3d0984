# Without hard links, a keeper with later records never caught up

Found by a tester, a model.

**How it showed.** After a restore, a keeper returned with its later disk, on a file system that refuses `link`. It stayed behind for good.

**Cause.** It may be overwritten only once its files are in `later-records/`, which was made of hard links.

**Fix.** If the file system has no links, the files are copied and synced. If the disk has no room for that, no copy is begun, and the error says to move the folder away.

**Test.** The case `later-records-need-hard-links`.

**Cost.** On such a disk the keeper is silent while it copies, and the copy takes as much room as the node's files.
