# A night lacked the keys of a node that was drained while down

Found by a tester, a model, in release 0.8.0.

**How it showed.** After `cluster drain` of a dead node, without `--retire`, the next `--local` night exited 0 with 5,000 of 6,000 keys.

**Cause.** The drain retired a node that was down, unasked. Jobs refused to leave it out only while it was up again.

**Fix.** Only `--retire` retires. A node that an earlier release retired unasked, or without saying why, fails `--local` jobs and loads whether it is up or not, until the operator chooses. `ClusterFile::without_retired` checks that, so no caller can forget to. `cluster replace` only drains.

**Test.** `input/retired_node_input_left_out`, and two tests in `tests/test_cluster_file.py`.

**Cost.** After the drain of a dead node, `--local` jobs wait for it and fail, until it is retired or `--nodes` leaves it out.
