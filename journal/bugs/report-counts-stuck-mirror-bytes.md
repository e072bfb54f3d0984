# A report counted mirror bytes that a cut held up

Found by a tester, a model, that tried [an earlier fix](report-counts-bytes-of-fresh-cut.md). That fix had made it common.

**How it showed.** Links were cut while a table was mirrored. The report had up to 280 KB more than ever left the machines, for good, and named no node in `unknown`.

**Cause.** The fix closed cut connections only at a count that says that the job is over, and left out only sorting and replication. The count at a mirror's end does not say so while ranges move.

**Fix.** Every count closes cut connections again. One that does not end the job also leaves out unsent bytes of `mirror` and `load`, since another count is due.

**A failed attempt.** Closing cut connections alone left 15 KB too many in one run of two.

**Test.** `jobs/report_counts_stuck_mirror_bytes`, which held in 12 runs of 12.

**Cost.** Not timed. The last count still includes mirror bytes that wait for a paused node, and leave only if it resumes.
