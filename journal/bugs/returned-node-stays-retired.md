# A node that was drained while down was left out of every night after its return

**How it showed.** Found by independent testing of 0.6.0 (a model). The night committed 15,000 of 20,000 keys, and named no node.

**Cause.** Draining a node that is down retired it just as `--retire` does, and did so before the drain had succeeded.

**Fix.** Such a node is retired only once the drain has succeeded, and the file notes `retired_while_down`. While it is up, a `--local` job or load that would leave it out
fails, and asks for `drain --undo` or `drain --retire`. At first only the submission checked that, and a later tester showed a queued night that left the node out. The start now checks too.

`--retire` still took effect before its drain had succeeded, so a drain that failed or was interrupted took that node's keys from later nights. It now waits too.

**Rejected.** Reading its files again unasked. The manual tells the operator to move them to another node, so their keys might come twice.

**Tests.** The cases `membership/returned-node-stays-retired` and `queued-night-omits-returned-node`; `tests/test_cluster_file.py` has `merge`, `load` and a drain that fails.

**Cost.** A night may fail until someone decides. A file of 0.6.0 does not say why a node was retired. Such nodes were at first left out silently, as a later tester showed with
`node-retired-before-upgrade-is-left-out`. They now count as retired while down, so one that still runs needs `drain --retire` once more.
