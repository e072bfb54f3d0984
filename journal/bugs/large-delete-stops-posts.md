# Large delete stops posts

Found by a tester, a model. **It is open.**

**How it showed.** A `/delete` of 12,000 lines holds up all posts to its collection for about 8 s, and takes five times as long as in 0.8.0.

**Cause, by the tester's reading.** src/http/outback/deleting.cpp, `delete_captures` (304c692a), looks all lines up twice, the second time while its upload holds the table's queue. `NamedCaptures::add` also reads under the posted key, even `-`, so a line takes four reads in turn where it took one.

**Fix.** None yet. It came with the fix of [deletes behind a job](delete-behind-job-leaves-capture.md), whose bug was worse.

**Test.** The case `large-delete-stops-posts`, which is expected to fail.
