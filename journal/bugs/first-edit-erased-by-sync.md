# `cluster sync` erased the first edit of a copy without a word

**How it showed.** Found by a later tester (a model). A copy from `cluster init` was edited after the cluster had changed. `sync` exited with 0, and the edit was neither sent nor kept.

**Cause.** With no bundle on record, the edited file passed for an old revision.

**Fix.** The checksum that `cluster init` records shows the edit, which is kept as `cluster.json.rejected` unless the cluster has had that text.

**Left.** A copy that was made by 0.6.0 has no such checksum until its first `sync`.

**Tests.** `tests/cases/membership/first_edit_erased_by_sync.py`.

**Cost.** None.
