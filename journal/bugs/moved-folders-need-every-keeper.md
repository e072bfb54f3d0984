# Moving the data folders needed every keeper

Found by a tester (a model).

**How it showed.** With one keeper of four dead, `cluster sync` refused an edit of `dir`. This came with [the new rule for a quorum](../agreed-configuration.md#which-keepers-are-enough), and was in no release.

**Cause.** Nodes that wait for such an edit serve no catalogue, and only a new address counted as a move.

**Fix.** A plain majority does for any edit that moves a keeper.

**Test.** `tests/cases/catalogue/moved_folders_need_every_keeper.py`.

**Cost.** Such an edit does not allow for a keeper that has gone back in time.
