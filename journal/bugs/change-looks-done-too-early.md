# Two changes of the cluster looked done a moment too early

Found by one run of `tests/test_cluster_changes.py` on a busy machine. Both lose a machine within a second of a change, and the cluster then waited for that machine. Nothing was lost.

**`cluster replace`** returned once most keepers were verified under the new rule. With three, the leader and one other are most, but the two that survive the leader must both be verified to elect another. It now also waits up to 3 s for every keeper
that answers. The test is `test_every_machine_is_replaced_in_turn[gone]`.

**`cluster status`** showed an etcd member that had moved as up before it had told the others its address. Two such members cannot call each other, so etcd lost its quorum with the third. The member now shows as down until etcd lists that address.
The test is `test_etcd_members_follow_their_nodes_to_new_hosts[False]`.

Both causes are read from the logs of that one run. The tests are unchanged, and fail too seldom for passing runs to prove the fixes.

**Left.** A machine that is lost before the command returns, or before the status is whole, can still make the cluster wait for it.

**Cost.** `replace` and `drain` can take 3 s longer, and `cluster status` makes one more call for each member that has moved.
