# A change that began in a network cut brought back a revoked token

Found by a tester (a model).

**How it showed.** The operator and one keeper were cut off while a token was revoked. `rotate` began, the cut healed, and every node accepted the token again.

**Cause.** Without a majority, the command waited for any leader, and then confirmed a bundle that it had built on the stale keeper's earlier answer.

**Fix.** A leader alone confirms nothing. The command asks the keepers afresh, and those that answer must meet [the rule for a quorum](../agreed-configuration.md#which-keepers-are-enough).

**Test.** `tests/cases/tokens/change_across_healed_cut_revives_token.py`, and `ConfigQuorum.*`.

**Cost.** One more round of calls if a keeper is absent.
