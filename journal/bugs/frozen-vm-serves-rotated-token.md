# A frozen machine served a rotated token on its node port

Left by [the fix for frozen machines](frozen-vm-serves-stale-reads.md), as its author, a model, noted.

**How it showed.** A holder was frozen with its clocks after `rotate`, and drained so that `rotate --finish` could go on. When it resumed, it sent 1 to 8 MB of keys to a `cat` that had begun with the old token.

**Cause.** `TokenGate` judged the lease on tokens by the node's own clock.

**Fix.** A call under any token but the node's current one waits for a check of the clock, and for a new lease if that raises doubt. Such calls are not refused for the gate's limit of 2 MiB. Pieces of an upload pass unchecked, since they show nothing and the calls that make them count are checked.

It leaves a machine that [misses the whole rotation](frozen-vm-misses-whole-rotation.md).

**Test.** The case `frozen-vm-serves-rotated-token`.

**Cost.** Until a rotation is finished, a round trip for each batch of calls on connections that were made with the old token. Not timed.
