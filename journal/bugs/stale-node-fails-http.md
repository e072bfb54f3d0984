# A node that could not store the cluster file failed its HTTP requests

Found by reading, in the work on [such a node's jobs](stale-node-cannot-reach-added-leader.md).

**How it showed.** n0 could not store the file that added n4, and n4 came to lead. Every read over n0's HTTP port got 503.

**Cause.** The node ran with the new file from memory, but its HTTP server read the one on disk.

**Fix.** The HTTP server takes the node's.

**Not a bug.** A node whose link to the leader alone is cut answers reads with 503 after 30 s, and `/healthz` with 503, while the other nodes and the commands serve. That was tried, and is what docs/http.md says.

**Test.** The case `stale-node-fails-http`, which failed before.

**Cost.** None.
