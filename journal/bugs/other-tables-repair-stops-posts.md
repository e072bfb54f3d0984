# Other tables' repairs stop posts

Found by a tester, a model. It came with [the fix that has appends wait for a repair](append-commits-beside-single-copies.md), which stays, since its bug was worse. **It is open.**

**How it showed.** After the loss of a machine, a post to a table of 1.3 MB got 503 while six large tables were repaired over links of 3 Mbit/s. Alone, it was taken after 2 s.

**Cause.** An append hurries only the ranges that it changes, so the others' copies queue at their nodes behind three of each other table, again and again.
And haste does nothing for a copy that has been ordered already, as the first three of each node are at once.

**Fix.** None is in. One was built: `review_gap` hurried every range that an append waits for, and a new request had a node move an ordered copy from the repairs' queue to that of the jobs' copies.
The guess that the queue was all of the cause was wrong. On a busy machine the post was taken after 34 s in one run and got 503 in another, in which the leader also lost its place. The variant `touches` took 58 s once and got 503 once.
Probably each call of a small copy still waits behind the large copies' bytes on the same link. So repairs that are running would have to give way, which delays other tables' second copies.

**Test.** The case `other-tables-repair-stops-posts`, which is expected to fail.
