# A copied folder counted before it was synced

Found by a tester, a model, in release 0.8.0.

**How it showed.** After `cp -a` of a node's folder and a start, `ls` showed two copies. A power cut left a file of 0 bytes, and one lost machine then lost the range.

**Cause.** A starting node synced its folders, but not the files in them.

**Fix.** It syncs each stored file, unless a check on record vouches for that very inode, and always the small files beside them. One `syncfs` would be shorter, but waits for other programs' writes too.

**Test.** `tests/cases/catalogue/copied_folder_counts_unsynced.py`.

**Cost.** One more `stat` for each file at a start, and a sync for those without a check on record.
