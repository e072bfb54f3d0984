# A survivor with a full disk bars `cluster recover`

Found by a tester (a model).

**How it showed.** One of three hosts was lost, and another's disk with the cluster's folder was full. `recover` failed, and named that disk. Release 0.8.0 went on.

**Cause.** `recover` now [makes its gap in the revisions first](host-back-during-recover-undoes-it.md), which the survivors must store.

**Fix.** A keeper whose host's folder is full stores its claim in its data folder, and the later of the two counts. A bundle that leaves the secrets as they are counts as stored once the data folder has it. New secrets still need room in the host's folder, since etcd reads them there.

**Test.** The case `full-survivor-bars-recover`.

**Cost.** One more small file, `agreed/claim`. The host's `cluster.json` stays behind until the next change, `sync` or start that finds room.
