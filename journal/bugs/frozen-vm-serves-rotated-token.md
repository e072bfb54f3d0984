# A frozen machine serves a rotated token on its node port

Left by [the fix for frozen machines](frozen-vm-serves-stale-reads.md), as its author, a model, noted. **It is open.**

**How it shows.** A holder is frozen with its clocks. `rotate --finish` refuses to go on without it, so it is drained first. When it resumed, it sent keys to a `cat` that had begun with the old token, in three runs of five (2 to 8 MB).

**Cause.** `TokenGate` judges the lease on tokens by the node's own clock. Only HTTP requests, and a leader that shows tables, check a second one. The window ends when the node next hears from a keeper.

**Not tried.** A check for every call would add a round trip to each read of a block, and so to each look-up. It could be kept to calls under a token that a rotation is replacing. But the gate's queue holds only 2 MiB, so uploads by clients that have yet to get the new token would need another way to wait. That would also miss a machine that is frozen through both steps of the rotation.

**Test.** The case `frozen-vm-serves-rotated-token`, marked.
