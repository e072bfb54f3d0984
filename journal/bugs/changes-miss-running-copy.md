# `cluster down` on a copy of a local cluster's folder stopped nothing

Found by a tester, a model, that tried the fixes.

**How it showed.** It exited 0 while the other copy ran, and `cluster drain` waited without end.

**Cause.** `down` stops by the folder's own pid files, and a change assumes that all nodes share the folder. Only `up` looked for a twin.

**Fix.** If no etcd member runs from this folder, and one answers at its address, `down` and all changes refuse before they write, and `status` says why it shows nodes as down.
A copy of a running cluster has its pid files too. There a change fails once the nodes answer with an older revision, and `down` stops the original.

**Tests.** The case `changes-miss-running-copy`, and `test_a_change_to_a_copy_of_a_running_local_cluster_fails`.

**Cost.** A local cluster cannot be changed from another pid namespace, where its pid files mean nothing.

The first version also needed the certificate to stop nodes whose etcd had ended (`test_down_stops_nodes_that_have_lost_etcd_and_their_certificate`). A running node now settles the question too.
