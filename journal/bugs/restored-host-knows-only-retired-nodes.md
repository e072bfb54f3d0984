# A restored host stayed down if its file named no running node

**How it showed.** Found by a tester (a model). A host was restored with a cluster file whose other nodes had all been retired. It stayed down until someone ran `cluster sync`.

**Cause.** While there was a leader, nodes only compared their file with the leader's, whose address this one lacked.

**Fix.** The leader compares its file with those of the nodes that it has long missed, every 25 heartbeats.

**Tests.** `test_a_host_whose_old_file_names_no_running_node_is_sent_the_new_one`. The case `membership/restored-host-knows-only-retired-nodes` depends on timing: it held in both runs that were made just before the fix, probably because nodes that look for a leader pass the file on.

**Cost.** One small call to each absent node in that time.
