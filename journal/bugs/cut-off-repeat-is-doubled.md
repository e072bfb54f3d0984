# A repeat that was delayed before its first look was stored twice

Found by a tester, a model. **It is fixed.**

**How it showed.** An `append` was repeated at once under its request id, but a dead link kept it from the leader for over ten minutes. It then added its lines again, with exit 0. So did a post that lay for that long in the socket of [a paused node](paused-node-doubles-post.md).

**Cause.** Tickets guard a post from its first look on, but that look took "not found" for "never committed", however long it had taken. [Forgetting ids on time](ids-outlast-their-ten-minutes.md) had exposed quiet clusters to it.

**Fix.** The leader's answer says how far back it knows all ids, and the first look compares that with the request's age. If a forgotten post could be its first try, it is refused as one that may have taken effect.

By itself that would refuse every new post that waits a moment on a busy cluster, since ids were dropped at exactly ten minutes. So they now stay for twenty while they fill under half of their room, and 20 s beyond the ten in any case. An id that is older than ten minutes may be used for other lines, as before; the same lines count as a repeat.

Two designs were dropped. A fixed margin of a minute would have refused new posts after any longer outage, within their patience. Dates in the records would have credited the outage, but no promise may rest on two machines' dates. A new leader needs the time of the last record that was dropped, which one small record keeps.

**Test.** The cases `cut-off-repeat-is-doubled` and `long-cut-doubles-forgotten-post`, and `AppendLogTest`, whose times of dropping moved with the fix.

**Cost.** Ids take up to twice the memory at low rates, and 3% more at the highest. While they fill over half of their room, a post with an id that cannot reach a leader for 20 s is refused, where it used to wait. The reply has two more fields. Each HTTP connection makes one more system call.
