# A write that is sent during a pause of etcd does not act

Found by the project's own run of the cases. **The case was wrong, and has been replaced.** The program is unchanged.

**How it showed.** `rm-or-rollback-acts-twice` gave up waiting for the command's first try to act. It failed 14 times in a row, after passing in three runs on a busier machine.
For a while it was marked as expected to fail, so it guarded nothing.

**Cause.** The case paused etcd, started the command, and cut the client off 0.9 s later. It took for granted that the request had gone by then. But since [the fix](rm-or-rollback-acts-twice.md), the client first asks for a ticket.
The pause came right after a `submit`, and could catch the leader in a write that tidies up after that job. The ticket then waited for etcd, its answer met the cut, and the request was never sent.
In both failed runs that were read, the keepers' last write came as etcd resumed, and was not the rollback. In six runs where the leader was seen to be free as the pause began, the case held.

**The new case** needs no timing. The client reaches the leader through a relay, which looks before each of the leader's answers whether the request has acted, and from then on passes none. The cut, the crash,
the 70 other removals and the verdict are as before. Release 0.6.0 fails it in two runs of two, in both the rollback and the removal.
