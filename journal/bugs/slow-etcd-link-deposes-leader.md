# A slow link to etcd's leader costs a sound leader its office

Seen once in 45 runs of a fault scenario, and then shown by a model. **It is open.** Nothing is lost.

**How it showed.** Another program filled the link of the machine whose member led etcd, over about 20 s. The cluster's leader, on another machine, lost office in three runs of three. etcd had then elected another member, and a commit succeeded.
A link that filled at once, or within 10 s, cost no office, in one run each. The case, which watches for 30 s, showed it in two runs of six.

**Cause,** by reading. Every renewal of the lease goes to etcd's leader, whichever member is asked, and has 2 s. While the delay grows slowly, that member's heartbeats still come evenly, so the others see no reason to elect.

**Tried, and left out.** Once its renewals had taken over 0.4 s for 1.5 s, the cluster's leader timed each member's own answer, and asked etcd's leader to hand over if it was eight times slower than most. The case held in four runs of four, but also in three of three without it. So nothing showed that it helps, and it adds elections and calls on thin links. A longer lease would make every real failure last longer.

**Test.** The case `slow-etcd-link-deposes-leader`, which is expected to fail.
