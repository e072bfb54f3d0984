# A mapped write on the file server committed a blend

Left by [an earlier fix](mapped-writes-commit-as-a-blend.md), whose author, a model, argued that no fix exists. That was too quick.

**How it showed.** A program on the server rewrote a file through a mapping while a node read it through a mount. The job exited 0 with keys of both states.

**Cause.** Such a write may set no time, and the node cannot see the server's processes.

**Fix.** On a disk, a mapping sets the times whenever it changes a clean page, and Linux cleans a page after about half a minute. So only a file that changed that recently can change unseen.
A plain file on a network or FUSE mount, whose time of change is under two minutes old, is now read twice, and its cache is dropped in between. A blend of compressed data fails that format's own checks.

**Not chosen.** Reading every mounted file twice would double the traffic of each night, for servers that keep input on tmpfs alone. Waiting until the file is old enough would hold up every job on new files.

**Left.** On a server's tmpfs, a mapping may be older than that. And a writer may rest during both reads of each node's piece, or put its bytes back. A piece that gives the same bytes twice, under the same times, answers just as a still file does: [a source that lies](source-that-lies.md).

**Test.** `input/mapped_write_on_server_commits_blend`, on FUSE. NFS was not tried.

**Cost.** Such a new file crosses the network twice, and one thread reads each node's piece of it. That was not timed.
