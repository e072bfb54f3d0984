# A rebuilt host undid a revocation

Found by a tester (a model).

**How it showed.** Of three keepers one had missed a revocation and one was rebuilt. They confirmed two new tokens, and that outranked the third keeper's bundle.

**Cause.** A plain majority counted a keeper that had forgotten what it accepted.

**Fix.** Changes must meet [the rule for a quorum](../agreed-configuration.md#which-keepers-are-enough), which allows for one such keeper.

**Test.** `tests/cases/tokens/rebuilt_host_undoes_revocation.py`.

**Cost.** While the catalogue waits for a machine, changes of tokens and of the cluster file wait too.
