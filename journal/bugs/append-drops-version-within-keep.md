# An append drops a version within `--keep`

Found by a tester, a model. **It is fixed,** together with [what this first fix missed](append-drops-version-of-older-table.md).

**How it showed.** After a `rollback` to a job's version, the next append deleted the kept version with the earlier appends, even with `--keep 30` and only four versions. It came with a fix since 0.8.0.

**Cause.** `drop_old_versions` kept one append's version for each job's version, however much room `--keep` had left.

**Fix.** Further rows of appends on one version stay, latest first, while `--keep` has room to spare. The tester proposed to count each row towards `--keep`. That was rejected, since repeated rollbacks would then push out the versions of jobs.

**Test.** The case `append-drops-version-within-keep`, which showed the bug before the fix.

**Cost.** Such versions use disk space for longer, within `--keep`.
