# The upgrade dropped keys that were hidden only in a view

Found by a tester, a model.

**How it showed.** After the upgrade from 0.8.0, a table's next `submit` left out the keys of a view's takedown, so lifting that did not bring them back. No release had this bug.

**Cause.** [The fix of the open tables](view-takedown-leaves-tables-open.md) made a view's takedown the table's in all respects, though whoever added it under 0.8.0 had not asked for that.

**Fix.** A `submit` leaves out only the keys of takedowns that were added to the table itself. Those of a view stay stored, and hidden by every route.

**Test.** The case `upgrades/upgrade_drops_keys_hidden_in_view`.

**Cost.** To have such keys deleted, take them down on the table, or use `merge --remove`.
