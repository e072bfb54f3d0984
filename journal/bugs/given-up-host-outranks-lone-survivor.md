# A given-up host outranked the cluster long after `recover`

Found by a tester (a model).

**How it showed.** A host that had been given up was started, and brought back its cluster file and a revoked token.

**Cause.** `recover` made its gap in the revisions only if the bundle was unconfirmed, and added hosts had confirmed it.

**Fix.** `recover` always makes the gap.

**Test.** `tests/cases/catalogue/given_up_host_outranks_lone_survivor.py`.

**Cost.** Each `recover` on real hosts raises the revision by 1,000.
