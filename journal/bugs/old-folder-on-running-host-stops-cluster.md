# An old folder on a running host stopped the cluster

Found by a tester (a model).

**How it showed.** A folder from before a rotation was copied onto the leader's host, and all changes stopped.

**Cause.** etcd and its clients read the certificates from that folder, and a node with a lease never looked at it.

**Fix.** With each renewal of its lease, a node compares those files with the agreed ones, and installs the bundle again if they differ. It leaves another cluster's folder alone.

**Test.** `tests/cases/membership/old_folder_on_running_host_stops_cluster.py`.

**Cost.** Three small reads every few seconds.
