# Other tables' repairs stopped posts

Found by a tester, a model. It came with [the fix that has appends wait for a repair](append-commits-beside-single-copies.md), which stays, since its bug was worse.

**How it showed.** After the loss of a machine, a post to a table of 1.3 MB got 503 while six large tables were repaired over links of 3 Mbit/s. Alone, it was taken after 2 s.

**Cause.** An append hurries only the ranges that it changes, so the others' copies queue at their nodes behind three of each other table, again and again.
And haste does nothing for a copy that has been ordered already, as the first three of each node are at once.

**A fix that failed.** In 0.9.0, `review_gap` hurried every range that an append waits for, and a new request had a node move an ordered copy from the repairs' queue to that of the jobs' copies.
The guess that the queue was all of the cause was wrong. These are the seconds until the post was taken, on a busy machine:

| Hurried copies a node | The case | Its variant `touches` |
|---|---|---|
| No fix | 503 | not run |
| Up to 4 | 20, 34, 55, and one 503 | 58, and one 503 |
| Up to 11 | 20, 27, 28, 29 | 19, and one 503 |

In two of the runs with 503 the leader also stepped down, so that change was left out.

**Fix.** Two causes were left. The small table's copies waited for a thread behind the 18 large ones that each node had been given, and then each of their calls waited behind those copies' bytes.
Now the repairs of all tables share a node's three slots, and a table that a job is waiting for has three of its own. A repair also keeps only 100 ms of its own rate on its way, or 16 KiB, where it kept 256 KiB.

| Seconds until the post was taken, one run each | The case | `touches` |
|---|---|---|
| Shared slots, but each table may always have one | 503 in one of two runs | Taken in both |
| That, and fewer bytes on their way | 54, 57 | 58 |
| Shared slots alone | 18 | 14 |
| **Shared slots, and fewer bytes on their way** | **4.4** | **5.1** |

**Cost.** Tables are now repaired one after another, by name, and not side by side. Mirrors wait for other tables' repairs. The smaller window cost no speed at 30 or 200 Mbit/s: see [the reconciler](../reconciler.md#repairs).

**Test.** The case `other-tables-repair-stops-posts`, and `Reconciler.TablesShareANodesSlotsButForOneThatAJobWaitsFor`.
