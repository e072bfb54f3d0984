# Writes through a mapping commit as a blend

Found by independent testing of 0.6.0, by a model.

**How it showed.** A file on tmpfs was rewritten through a mapping during a job. The table had keys of four passes.

**Cause.** tmpfs sets no time for such a write, and NFS none until it is flushed.

**Fix.** On those two, a file that cannot be leased has a writer. If `/proc/*/maps` then shows a shared, writable mapping of it, before or after the read, it is refused.
A node may neither lease nor inspect another user's file, so on tmpfs it reads its piece of that twice and compares.

**What is not caught.** The kernel tells nobody of a store to a mapped page, so without the owner's rights only the bytes show it. Another user's writer goes unseen if it rests during both reads of each piece,
and so does a mapping on NFS that this node cannot see, or one that comes and goes within a read. Refusing every file that is open for writing was rejected: `write` sets the times, and crawlers keep files open.
Later fixes catch [brief](short-mapping-commits-blend.md) and [resting](resting-mapped-write-commits-blend.md) writers on tmpfs.

**Tests.** The case `mapped-write-commits-blend`; `src/input/one_state_test.cpp`. NFS was not tried.

**Cost.** Another user's file on tmpfs is read twice, which was not timed. A file that is mapped for writing is refused even if nothing is written.

A writer on the file server was [dealt with later](mapped-write-on-server-commits-blend.md).
