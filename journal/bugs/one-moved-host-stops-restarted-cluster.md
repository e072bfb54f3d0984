# One moved host of three stopped a restarted cluster

Found by a tester (a model).

**How it showed.** `cluster sync` refused the edit for which that node waited. This came with [the new rule for a quorum](../agreed-configuration.md#which-keepers-are-enough), and was in no release.

**Cause.** New addresses were tried only if most keepers were silent, and two restarted keepers of three are no quorum.

**Fix.** Every silent keeper is asked at its edited address.

**Test.** `tests/cases/membership/one_moved_host_stops_restarted_cluster.py`.

**Cost.** None.
