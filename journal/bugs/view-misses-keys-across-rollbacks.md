# A view missed keys across rollbacks

Found by a tester, a model.

**How it showed.** A slow `cat` of a view lacked a key that the view always had, when a move between its tables was rolled back meanwhile.

**Cause.** The reader took a table for unchanged if it found the same version twice, which a rollback brings about too.

**Fix.** That of [the keys that were never visible](view-shows-key-that-was-never-visible.md).

**Test.** The case `reads/view_misses_keys_across_rollbacks`.

**Cost.** None of its own.
