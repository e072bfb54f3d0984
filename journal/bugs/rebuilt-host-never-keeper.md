# A new host at a dead one's address could never be a keeper

**How it showed.** Found by independent testing of 0.6.0 (a model). Four machines were left with three keepers, and an etcd member that was moved there never started.

**Cause.** The new node joins the old one's machine, and only a machine's first node could be a keeper or run etcd.

**Fix.** A machine is stood for by its first node that is not drained, and an etcd member may name the node that runs it. If no other machine is free, `replace` gives
the roles of a drained or dead node to a later node of the same machine.

**Rejected.** Making the new host a machine of its own: if the old node returned, two copies on one host would count as two.

**Tests.** The case `membership/same-host-name`; `tests/test_cluster_file.py` has three machines, and the etcd member.

**Cost.** `etcd` entries may have a field `node`. Every node on a real host has a thread that watches for a member of its own.
