# `token revoke` failed without etcd, although it had taken effect

Found by a tester (a model).

**How it showed.** With two of etcd's hosts down and most keepers up, it exited with 1 after 90 s.

**Cause.** If a node was silent, it insisted on telling a leader, since one renews its own lease.

**Fix.** It stops looking after 40 s. By then a leader that it cannot find has fetched the change from a keeper, or lost its quorum.

**Test.** `tests/cases/tokens/revoke_needs_etcd.py`.

**Cost.** Such a revocation takes about a minute.
