# Long bad line is not skipped

Found by a tester, a model.

**How it showed.** `badLines=skip` refuses a whole post if one bad line has over 1 MiB, as the NULs left by a crash may.

**Cause.** The line reader failed before the line reached the code that skips bad ones.

**Fix.** The reader can hand over the start of such a line and drop the rest. A long line that starts as a capture still refuses the post, since it is more likely a whole file that has lost its line ends.

**Test.** The case `long-bad-line-is-not-skipped`.

**Cost.** None.
