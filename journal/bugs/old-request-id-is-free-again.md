# An old request id became free again

**Found by** independent testing of 0.6.0, by a model. The manual admitted it: after about 50,000 jobs at `64M`, a late retry of a `merge` would add its keys twice. It was reproduced on the leader's records in a unit test, and not on real processes.

**Cause.** The oldest batch of forgotten jobs was dropped whole, to keep the leader's memory bounded.

**Fix.** The batch's job ids are dropped, and the hashes of its request ids are kept for good, in records of 512. They count towards the leader's memory like all records, so in the end it refuses work and names the cause.
At `64M` that takes over a million ids. A filter of fixed size would keep the bound, but would come to refuse new ids at random.

The test of the bound gave every job an id. It now has jobs without, and a second test allows 9 bytes for each id.

**Test.** `JobHistoryTest.ARequestIdStaysTakenForGoodAtNineBytes`.

**Cost.** 9 bytes of the leader's memory for each request id, for good, and a new kind of record.
