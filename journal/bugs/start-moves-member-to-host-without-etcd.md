# A keeper's start moved an etcd member to a host without etcd

Found by a tester, a model. It came with [the moves out of a crowded rack](grown-cluster-stops-with-one-rack.md).

**How it showed.** etcd was left with two members, which no command had said, and one lost machine then stopped all reads (2 of 2).

**Cause.** The keeper checked for etcd on its own host, but chose the heir among all that ran.

**Fix.** It moves a member only to itself, and only if it can write its cluster's folder. If another member is on its way, it waits for that one first. If its own does not come to serve, as when the ports are taken, it gives the member back.

**Tests.** The cases `start-moves-member-to-host-without-etcd` and `start-moves-member-to-taken-ports`, which both failed before. None covers the folder that cannot be written, or filtered ports.

**Cost.** Each move now needs a keeper to start in the rack that gains. One that cannot run the member tries again at each start, which takes it 15 s longer.
