# An edit of the roots applied before any restart

Found by a tester (a model).

**How it showed.** After `cluster sync`, a job on the old input root failed.

**Cause.** Each listing took the roots from the current file.

**Fix.** A node on a real host keeps the roots of its start. Those of a local cluster still follow `cluster up --input-root` at once.

**Test.** `tests/cases/membership/edited_roots_apply_before_restart.py`.

**Cost.** None.
