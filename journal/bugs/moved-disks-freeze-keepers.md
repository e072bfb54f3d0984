# A cluster that was moved with its disks could not change its keepers

**How it showed.** Found by a tester (a model). A cluster got new addresses by `cluster init`, and started on its own data folders. `cluster replace` then failed after two minutes, and one keeper stayed behind.

**Cause.** The catalogue notes the revision of the cluster file that named its keepers, and ignores older files. A new file begins at 1, but the note was dropped only if every disk was a copy.

**Fix.** It is also dropped when etcd is new, as it is after any move.

**Test.** The case `moved-disks-freeze-keepers`.

**Cost.** After etcd begins anew, a leader with an outdated file may move the keepers back until it has the current one. Each such change takes the usual two writes.
