# A cluster that had grown stopped with the loss of one rack

**How it showed.** Found by a tester (a model). Racks a, b, c grew by a, a, b, c. Three of the six keepers were in rack a, no command warned, and without that rack no write succeeded.

**Cause.** `cluster add` only appended keepers, up to six, and never moved an etcd member.

**Fix.** If a rack is fatal after the top-up, and some set of four to six keepers has no such rack, the file gets that set, with as many of the present keepers as can stay. An edit of the racks does the same.
`add`, `drain --undo`, `up` and a `sync` that sends something move etcd's members out of a fatal rack, one at a time, to machines that run. `add` does so before it adds its node, so that a command which fails can be repeated. They and `status` warn of a rack that is still fatal.

**Tests.** The case `membership/grown-cluster-stops-with-one-rack`, and `test_etcd_leaves_a_crowded_rack_as_the_cluster_grows`.

**Cost.** Those commands may now wait for an etcd member to move, and can undo a `replace` that made a rack fatal.

**Hosts that are started late.** If all new hosts were added before any was started, the members stayed, and the commands only warned. Giving a member to a host that does not run was rejected: etcd would have no slack until it does.
Now a keeper without a member does the moves as it starts, before it sends heartbeats. Only keepers do, so that hundreds of new hosts do not race. `cluster status` reads the keepers' file while its own shows a member to move.
The tests are `catalogue/hosts-started-late-leave-etcd-in-one-rack` and `test_hosts_that_are_added_and_then_started_at_once_take_etcd_out_of_one_rack`. Such a start takes some seconds longer, and makes a revision that clients' copies lack.
