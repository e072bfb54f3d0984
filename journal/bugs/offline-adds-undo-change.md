# Two `cluster add`s from a stale copy undid a change

**How it showed.** Found by a later tester (a model). While a 0.6.0 cluster was stopped for the upgrade, two hosts were added from a copy that was one revision behind. The new nodes spread its file, and a night lacked a node's keys.

**Cause.** No revision of 0.6.0 counts as confirmed, so between nodes the higher number won.

**Fix.** A node with such a revision refuses an unconfirmed bundle that was made from an earlier one. The tester's case starts on 0.6.0; ours deletes the records instead, which leaves the same folders.

**Left.** The added nodes run, but are no part of the cluster until they are added again from a current copy.

**Tests.** `tests/cases/membership/offline_adds_undo_change.py`.

**Cost.** None.
