# Many takedowns break restores bound

Found by a tester, a model.

**How it showed.** The restore of a small table with some hundreds of takedowns reports more sorting bytes than its bound, in a run without a crash. It came with a fix since 0.8.0.

**Cause.** The commit's write had each takedown's record, with its reason, and all of that write counts as sorting.

**Fix.** A restore stores each takedown ahead of its job, as *staged*, which hides nothing. The commit writes one small record, `restored/JOB`, that puts them all in force and gives them ids. So the commit's size no longer depends on their number.
The leader drops the staged takedowns of a job that has ended.

**Test.** The case `many-takedowns-break-restores-bound`.

**Cost.** One write to the catalogue for each takedown, before the job. Like a `takedown add`, those decide no order and count towards no job. A new kind of record.
