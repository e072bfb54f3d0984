# Corrected post keeps stale capture

Found by a tester, a model. **It is open.**

**How it showed.** Posting a corrected line for the same key, time, file and offset leaves the stale line too, where OutbackCDX replaces it.

**Cause, by the tester's reading.** src/http/outback/routes.cpp:52 only makes whole lines unique. By reading; the control agrees. `/delete` does take the two for one capture, so deleting the stale line afterwards would remove the corrected one too.

**Fix.** None yet. Replacing needs a look-up for each posted line, at its place in the queue, and must be denied to tokens that only append. Hiding the older line in answers cannot work, since a table does not say which is older.

**Test.** The case `corrected-post-keeps-stale-capture`, which is expected to fail.
