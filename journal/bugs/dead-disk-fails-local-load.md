# A dead disk fails `load --local` at once

Found by a tester, a model, that checked a record of clients against the promises. **It is open, and no fix was tried.**

**How it shows.** A node's disk is known to be dead, and `load --local` exits 1 with a raw I/O error. `submit --local` waits `--patience` for that node. Nothing is stored.

**Cause, by reading.** `client/upload.cpp` takes a disk's error from a loading node as final.

**Test.** The case `dead-disk-fails-local-load`, marked.
