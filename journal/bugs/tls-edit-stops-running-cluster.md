# Turning on TLS stopped a running cluster

Found by a tester (a model).

**How it showed.** `cluster sync` failed but took effect, and reads failed until a restart.

**Cause.** Nodes made their calls by the new setting, and listened by the old.

**Fix.** The change is refused while any node runs with the old setting.

**Test.** `tests/cases/membership/tls_edit_stops_running_cluster.py`.

**Cost.** None.
