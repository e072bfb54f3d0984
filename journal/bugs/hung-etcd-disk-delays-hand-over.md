# After the disk of etcd's leader hung, no new leader kept office for up to 21 s

Found by a later tester, a model.

**How it showed.** The leader was stopped a few seconds after that disk had hung. Over a hundred terms then ended with "the lease ran out".

**Cause.** The stuck member still took itself for etcd's leader, knew no new lease, and answered its keep-alive with a time to live of 0. One such answer ended the term.

**The fix.** Only a read through a quorum, or the leader's own clock, ends a lease. See [the other side of this](deposed-leader-serves-stale-reads.md).

**Test.** The case `hung-etcd-disk-delays-hand-over`.

**Cost.** None beyond that fix's.
