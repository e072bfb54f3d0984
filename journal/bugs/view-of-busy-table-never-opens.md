# A view of a busy table never opened

Found by a tester, a model.

**How it showed.** A distant `cat` of a view whose first table took steady appends failed after 30 s.

**Cause.** The reader started over unless all tables but the last stood still for two round trips.

**Fix.** That of [the keys that were never visible](view-shows-key-that-was-never-visible.md).

**Test.** The case `reads/view_of_busy_table_never_opens`.

**Cost.** None of its own.
