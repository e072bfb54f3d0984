# A new address for a host with an etcd member stopped that member

Found by a tester, a model, that tried the fixes.

**How it showed.** `sync` exited 0. After the second such host the cluster had no leader, with every node up.

**Cause.** The member kept its old addresses in the file, and could not bind them.

**Fix.** A change that gives a node another host gives its member that host too. The member starts from its own disk, and updates its entry in etcd's list through any member that serves, unless its file is out of date.

The test of three hosts at once showed one more fault: without an etcd quorum, a node asked only its last leader for a newer file, and so never got it. It now asks any node once a call has failed.

**Rejected.** Letting it rejoin with an empty folder: a rejoin removes every entry that the file lacks, which is all of them if three hosts are edited at once.

**Tests.** The case `renumbered-hosts-stop-etcd`, and `test_etcd_members_follow_their_nodes_to_new_hosts`.

**Cost.** If all members move at once, none can tell another, and etcd is founded anew from the keepers after about 40 s.
