# Delete behind slow append stops posts

Found by a tester, a model.

**How it showed.** A `/delete` waits for an append that is still being uploaded, and all later posts to that table wait behind it. That append then hangs too, for over a minute.

**Cause.** The delete waited for every open job that was listed before it. But an append takes its place only once it is uploaded, which was behind the delete, so each waited for the other.

**Fix.** A delete no longer waits for an append that is still loading, which is the leader's own rule in `JobQueue::job_ahead_of`.

**Test.** The case `delete-behind-slow-append-stops-posts`.

**Cost.** None.
