# A new address for a host with an etcd member stops that member

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** `sync` exited 0. After the second such host the cluster had no leader, with every node up.

**Likely cause.** `Proposal::make` neither moves the member with its node nor refuses, so it binds the old address.

**Not yet tried.** It could move the member, or refuse and say how to move a cluster.

**Test.** The case `renumbered-hosts-stop-etcd`, expected to fail.
