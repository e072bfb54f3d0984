# A disk that died under a load failed it at once

Found by a tester, a model, in [an earlier fix](dead-disk-fails-local-load.md).

**How it showed.** A node's disk died during `load --local`, or just before it. The load exited 1 at once with a raw I/O error, in place of waiting for its `--patience`.

**Cause.** It waited only if the leader knew of the failure already, and a running load meets a dead disk before the node's probes do.

**Fix.** After an error of a disk, the load gives the leader 8 s to hear that the disk has failed. Only then does it report the error. Listing and digesting take the same path.

**Test.** `uploads/dying_disk_fails_local_load`.

**Cost.** A load that meets a full disk fails 8 s later.
