# Append drops version within keep

Found by a tester, a model. **It is open.**

**How it showed.** After a `rollback` to a job's version, the next append deletes the kept version with the earlier appends, even with `--keep 30` and only four versions. It came with a fix since 0.8.0.

**Cause, by the tester's reading.** `drop_old_versions` (src/job/versions.cpp:170) keeps one append's version for each job's version (`lines_with_append`), however much room `--keep` has left.

**Fix.** None yet.

**Test.** The case `append-drops-version-within-keep`, which is expected to fail.
