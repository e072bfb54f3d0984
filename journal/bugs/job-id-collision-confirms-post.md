# A collision of job ids confirms a post

Found by a tester, a model. **It is fixed.**

**How it showed.** Only by reading. A group of posts is confirmed by the verdict of its job, whose id has 48 random bits. With 5,000 job records and steady appends, the reader put a collision at 0.6% a year. It would confirm lines that were never stored.

**Cause.** `JobQueue::begin_load` took any known id for a repeated call.

**Fix.** A client repeats that call only before it hands its load over, so the leader refuses the id of a job that was submitted or committed. The appender then tries again under a new id. This covers every upload, load and restore. A job without an upload still takes a known id for a repeat; at a few such jobs a night, that is under one chance in ten million a year. Confirming each group from its `appended/` record would have cost a further call, and covered only small posts.

**Test.** `JobIds.ALoadThatDrawsTheIdOfACommittedJobIsRefused`, which fails without the fix.

**Cost.** None.
