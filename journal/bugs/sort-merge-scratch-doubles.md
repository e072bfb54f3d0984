# `sort -m` on many zstd files needs more scratch than their text

Found by a tester, a model, that tried the fixes.

**How it showed.** A merge in groups of files with 8 MiB windows failed with 1.1 times the text in scratch. It was new with [the fix for the windows](sort-holds-many-zstd-windows.md).

**Cause.** An input's copy in scratch was kept to its end, beside the run that held the same keys.

**Fix.** The copy is freed as it is read, for one more system call a read.

**Test.** The case `sort-merge-scratch-doubles`.
