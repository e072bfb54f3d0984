# A table's first night refused takedowns

Found by a tester, a model.

**How it showed.** `takedown add` found no table while its first job ran, so the keys were public from the commit on.

**Cause.** Only a job that was still loading counted as about to make a table.

**Fix.** Takedowns and views share one test, `has_open_job`.

**Test.** The case `takedowns/first_night_refuses_takedown`.

**Cost.** None.
