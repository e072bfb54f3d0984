# `cluster drain` sent an edit that nobody had synced

Found by a tester (a model).

**How it showed.** The operator's file had new addresses for later. A drain sent them, and two nodes stopped.

**Cause.** Every change began with the file on disk.

**Fix.** Only `sync` and `up` send an edit. The other commands refuse while there is one.

**Test.** `tests/cases/membership/drain_sends_unsent_edit.py`.

**Cost.** An edit must be sent or taken back before another change from that folder.
