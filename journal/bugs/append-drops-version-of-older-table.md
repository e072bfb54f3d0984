# Append drops version of older table

Found by a tester, a model. **It is open.**

**How it showed.** Once a table has had as many jobs as its `--keep`, the first append after a rollback drops the version with the earlier appends, while much older versions stay.

**Cause, by the tester's reading.** src/job/versions.cpp:169. `spare` is `keep` less the kept lines, which is 0 for good after `keep` jobs. So 0d97e6d5 helps only tables that have had few jobs.

**Fix.** None yet.

**Test.** The case `append-drops-version-of-older-table`, which is expected to fail.
