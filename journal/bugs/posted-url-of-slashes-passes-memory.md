# A URL of slashes passed the memory limit

Found by a tester, a model. **It is fixed.**

**How it showed.** Two posts of a URL with a million slashes took a node past 64 MiB.

**Cause.** Making a key listed every step of the path, label of the host and argument of the query.

**Fix.** The path and the host are built in one pass. Arguments must be sorted, so those that are not empty are still listed, in a list of the exact size.

**Test.** The case `posted-url-of-slashes-passes-memory`, which shows the bug on 0.8.0.

**Cost.** None.
