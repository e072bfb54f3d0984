# `cluster recover` cannot rescue a minority of the keepers

Found by independent testing of 0.6.0, by a model.

**How it showed.** Three machines lost two for good. `cluster recover --without` started etcd anew, but no node could lead, though the survivor had the whole catalogue.

**Cause.** The keepers that were left had to be a write quorum. Only the loss of exactly half was allowed for, and only if the other half was sound.

**The fix.** If no majority is left, and each keeper either answers or has been given up, those that answer are put on record as required. The leader records a gap, as for any `recover`.
They stay required while lost keepers are replaced one at a time. Before, the first `cluster replace` of several could not finish, since the new list had no majority yet.

**Tests.** `tests/test_cluster_rescue.py`, `src/catalog/quorum_test.cpp`, and the case `recover-needs-half-of-keepers`. The unit test had demanded the refusal, for four lists of answers, and now demands service.

**Cost.** A minority may have missed the last commits even if no disk was restored. The command prints what it has, as before.
