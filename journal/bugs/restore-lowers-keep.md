# A restore deleted kept versions

A tester, a model, found it.

**How it showed.** A table was backed up at `--keep 1`, and later set to keep ten. A plain `restore` left it one version.

**Cause.** The client put the backup's value into the job, as if it had been typed.

**Fix.** The job carries it apart from `--keep`, and the commit uses it only for a table that does not exist. HTTP and second sites take the same path.

**Test.** The case `restore-lowers-keep`.

**Cost.** A second site no longer follows a change of the first one's `--keep`.
