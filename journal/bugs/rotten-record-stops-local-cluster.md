# A damaged record of the secrets stopped a local cluster

Found by a tester (a model).

**How it showed.** With `secrets/installed` damaged, look-ups hung. This came with [another fix](lack-of-descriptors-keeps-revoked-token.md), and was in no release.

**Cause.** It counted as a failed read, so no node renewed its lease.

**Fix.** After a failed read, a node still renews it if the secrets' own files are as it runs them.

**Test.** `tests/cases/catalogue/rotten_record_stops_local_cluster.py`.

**Cost.** None.
