# A deposed leader went on serving old versions and taken-down keys

Found by a later tester, a model.

**How it showed.** The machine with both the leader and etcd's leader was cut off from the others, and its disk hung or it stood still for 3 s. For about 3 s after the new leader had confirmed a takedown and a rollback, clients that asked the old one got the key and the undone version.

**Cause.** Every read rests on the lease, and a keep-alive answer from any one member extended it. etcd's leader gives that answer from its own memory, also when it has been deposed and has not noticed ([etcd's issue 15247](https://github.com/etcd-io/etcd/issues/15247)).

**The fix.**

- A request is answered only once the leader is proved to have had no successor when it came. The proof is a read through a quorum that shows the key still ours. If etcd is still in the raft term that granted the lease, it also vouches for the keep-alives before it, so requests seldom wait. Keep-alives alone only keep the term going.
- After an election in etcd, the leader moves its key to a new lease. The same issue says that a deposed leader of etcd may revoke the leases that it knew. A successor could then take office at once, while we trusted a renewal from etcd's new leader. Writes are now fenced by a second key, `holder`, since the lease's id changes.
- The lease is timed by `CLOCK_BOOTTIME`, which runs on while a machine is suspended.

**Wrong guess.** A quorum read after the keep-alive seemed enough. It is not: a member may answer the keep-alive while deposed, and the read after it has rejoined. Hence the comparison of terms.

**Failed attempt.** At first each renewal waited for its quorum read. Behind deep queues that took too long, and the fault cases `deep_queues_upload` and `deep_queues_wide` lost their leaders. The two now run side by side.

**Not fixed.** A hypervisor that stops a machine and hides the gap from all of its clocks defeats any lease: for up to 3.9 s after it wakes, a leader that is also cut off from etcd would answer reads. Only a round to a quorum for each read would close that. It was not tried.

**Tests.** The case `deposed-leader-serves-stale-reads`, and `src/cluster/lease_test.cpp`.

**Cost.** One more connection to each member, with a small call twice a second, and two writes to etcd after each of its elections. Requests wait if etcd has confirmed no read for about 3.5 s, as when most of its disks stall.
