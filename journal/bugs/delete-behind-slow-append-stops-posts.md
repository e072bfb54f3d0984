# Delete behind slow append stops posts

Found by a tester, a model. **It is open.**

**How it showed.** A `/delete` waits for an append that is still being uploaded, and all later posts to that table wait behind it. That append then hangs too, for over a minute.

**Cause, by the tester's reading.** `jobs_ahead` in src/http/outback/deleting.cpp counts an append that is still uploading, which then joins the queue behind the delete.

**Fix.** None yet.

**Test.** The case `delete-behind-slow-append-stops-posts`, which is expected to fail.
