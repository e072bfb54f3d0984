# A late post undid a delete if its retry had other lines

Found by a tester, a model.

**How it showed.** A post waited in the memory of a leader that was then paused. Its client hung up, sent the same capture and one more to another node, and deleted the first. When the old leader went on, the capture came back.

**Cause.** [A late post](late-post-undoes-delete.md) was recognised only by a later one with just the same lines.

**Fix.** A post with no id is *overtaken* if, since its ticket, its table has had an append and then the start of another job, a rollback or an `rm`. The leader refuses its group a place, and each writer's node takes a new ticket, looks whether its client still waits, and sends the post again. A new leader assumes that a removal has followed each table's last append.

To refuse a post after any removal would starve posts beside steady deletes. This rule refuses only if one begins between two groups. To drop the posts of a deposed leader, as the tester proposed, would miss a post that is delayed on its way to the leader.

By reading, one gap is left: an `rm` between the retry and the start of a first try that has its place already, but waits behind another job. That post makes the table anew.

**Test.** The case `regrouped-retry-lets-post-undo-delete`, and `AppendLogTest.APostIsOvertakenByAnAppendThatARemovalFollows`.

**Cost.** Beside deletes or corrections, some posts are sent to the leader twice, 50 ms or more later. A post of over 1 MiB that is overtaken just as it is handed over gets a 503. Not timed.
