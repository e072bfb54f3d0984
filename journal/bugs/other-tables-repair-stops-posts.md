# Other tables' repairs stop posts

Found by a tester, a model. It came with [the fix that has appends wait for a repair](append-commits-beside-single-copies.md), which stays, since its bug was worse. **It is open.**

**How it showed.** After the loss of a machine, a post to a table of 1.3 MB got 503 while six large tables were repaired over links of 3 Mbit/s. Alone, it was taken after 2 s.

**Cause.** An append hurries only the ranges that it changes, so the others' copies queue at their nodes behind three of each other table, again and again.
And haste does nothing for a copy that has been ordered already, as the first three of each node are at once.

**Fix.** None is in. One was built: `review_gap` hurried every range that an append waits for, and a new request had a node move an ordered copy from the repairs' queue to that of the jobs' copies.
The guess that the queue was all of the cause was wrong. These are the seconds until the post was taken, on a busy machine:

| Hurried copies a node | The case | Its variant `touches` |
|---|---|---|
| No fix | 503 | not run |
| Up to 4 | 20, 34, 55, and one 503 | 58, and one 503 |
| Up to 11 | 20, 27, 28, 29 | 19, and one 503 |

Probably each call of a small copy still waits behind the large copies' bytes on the same link. In two of the runs with 503 the leader also stepped down, as etcd's calls or its own timed out; whether the added copies caused that is not known.
So the change was left out. Next, try having repairs that are running give way to hurried ones, which delays other tables' second copies.

**Test.** The case `other-tables-repair-stops-posts`, which is expected to fail.
