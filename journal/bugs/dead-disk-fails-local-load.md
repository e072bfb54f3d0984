# A dead disk fails `load --local` at once

Found by a tester, a model, that checked a record of clients against the promises.

**How it showed.** A node's disk is known to be dead, and `load --local` exits 1 with a raw I/O error. `submit --local` waits `--patience` for that node. Nothing is stored.

**Cause, by reading.** `client/upload.cpp` takes a disk's error from a loading node as final.

**Fix.** If the leader knows that this node's disk has failed, the load waits for `--patience`, and calls again once the node has a disk. [A later fix](dying-disk-fails-local-load.md) covers one whose death the leader has not yet heard of.

**Test.** The case `dead-disk-fails-local-load`.

**Cost.** One call for the status each second while it waits.
