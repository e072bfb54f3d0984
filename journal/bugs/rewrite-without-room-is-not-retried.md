# A rewrite that met a full disk was not tried again

Found by a tester, a model, in release 0.8.0.

**How it showed.** Removed keys were still on disk 45 s after it had room again.

**Cause.** The compactor ran only when the store changed, and took a failed pass for a finished one.

**Fix.** A pass in which a rewrite or a merge of deltas failed is repeated, after 2 s at first and 32 s in the end, or twenty times as long as it took.

**Test.** `tests/cases/nights/rewrite_without_room_is_not_retried.py`.

**Cost.** A lasting failure is logged at each try.
