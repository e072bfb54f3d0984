# Restored view takedown drops keys

Found by a tester, a model.

**How it showed.** After a restore on a new cluster, a takedown that was added to a view no longer only hides: the next `submit` leaves its keys out, so lifting it does not show them.

**Cause.** A restore gives each takedown to the restored table, and `takedowns_to_apply` told a view's takedown only by its name.

**Fix.** A restore marks such a takedown `was_of_view`, which later backups keep, and no job applies it.

**Test.** The case `restored-view-takedown-drops-keys`.

**Cost.** A new field in a takedown's record.
