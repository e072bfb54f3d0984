# A power cut undid a sort in place

Found by a tester, a model, in release 0.8.0.

**How it showed.** After `sort -m index today -o index` had exited 0, a power cut brought back the old index.

**Cause.** The draft was synced, but not its folder after the rename.

**Fix.** If the output is an input, its folder is synced too, or its file system if the folder cannot be opened.

**Test.** `sort/blackout_undoes_sort_in_place`.

**Cost.** One more sync.
