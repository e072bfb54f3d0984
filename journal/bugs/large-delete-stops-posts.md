# Large delete stops posts

Found by a tester, a model.

**How it showed.** A `/delete` of 12,000 lines holds up all posts to its collection for about 8 s, and takes five times as long as in 0.8.0.

**Cause.** A delete looked each line up by itself, twice, and the second time it held the table's queue. That came with the fix of [deletes behind a job](delete-behind-job-leaves-capture.md).

**Fix.** The keys are sorted and read in runs, by one cursor for neighbours, where each line had up to four reads of its own (`visit_stored`).

**Test.** The case `large-delete-stops-posts`.

**Cost.** Later posts still wait for the second look, which must be at the delete's place in the queue. Lines that lie far apart still take a look-up each.
