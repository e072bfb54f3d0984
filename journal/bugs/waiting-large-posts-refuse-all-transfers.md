# Waiting large posts refused all transfers

Found by a tester, a model.

**How it showed.** Posts of over 1 MiB waited for their table's job after their clients had left, and the node refused other tables' transfers.

**Cause.** Each kept a transfer's turn through a wait that had no end.

**Fix.** A post gives back its turn and its buffers once its lines are stored. Its job is cancelled when its client leaves, or [its patience runs out](large-append-ignores-patience.md).

**Test.** The case `appends/waiting_large_posts_refuse_all_transfers`.

**Cost.** None.
