# Cluster commands that ran as root left secrets which the node could not read

**How it showed.** Found by independent testing of 0.6.0 (a model). After `sudo prefixsort cluster rotate` on the leader's host, clients with the new token found no leader, and the node could not restart.

**Cause.** New files belonged to the caller. The node hid its failed reload, confirmed the change, and kept its office.

**Fix.** What root writes in the cluster's folder goes to the file's last owner, or else to the folder's. A node confirms a change only if it can read its secrets.
One that cannot logs `secrets_unreadable`, steps down and does not stand for election.

**Tests.** The cases `tokens/rotate-as-root-stops-cluster` and `finish-as-root-keeps-old-certificate`; `tests/test_cluster_file.py`.

**Cost.** A node checks its secrets once a second.
