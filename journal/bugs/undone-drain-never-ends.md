# A drain that was undone never ended

Found by a tester (a model).

**How it showed.** `cluster drain` went on waiting after `--undo`.

**Cause.** It never looked whether the node was still drained.

**Fix.** If the leader does not show the node as drained, it asks the keepers, and fails if they agree.

**Test.** `tests/cases/membership/undone_drain_never_ends.py`.

**Cost.** None.
