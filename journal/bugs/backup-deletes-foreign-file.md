# A backup deleted an operator's file

A tester, a model, found it.

**How it showed.** A place held the file `index-00001.cdx`. The second backup deleted it, and exited 0.

**Cause.** Any name that started with `index-` and digits counted as an old index.

**Fix.** Only names that a backup gives are removed; see [stray-folder-stops-clearing](stray-folder-stops-clearing.md).

**Test.** The case `backup-deletes-foreign-file`.

**Cost.** None.
