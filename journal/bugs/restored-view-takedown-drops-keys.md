# Restored view takedown drops keys

Found by a tester, a model. **It is open.**

**How it showed.** After a restore on a new cluster, a takedown that was added to a view no longer only hides: the next `submit` leaves its keys out, so lifting it does not show them.

**Cause, by the tester's reading.** `add_restored_takedowns` (src/leader/tables/takedowns.cpp:222) sets the takedown's table to the restored one, and `takedowns_to_apply` (src/leader/planning/base_files.cpp:36, f2c1e8a9) tells a view's takedown only by that name. It is upgrade-drops-keys-hidden-in-view by another trigger.

**Fix.** None yet.

**Test.** The case `restored-view-takedown-drops-keys`, which is expected to fail.
