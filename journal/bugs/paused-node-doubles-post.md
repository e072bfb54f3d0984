# A paused node stored a post that had been repeated elsewhere

Found by a tester, a model. **It is fixed.**

**How it showed.** A node was paused with a post in its socket. The writer repeated it elsewhere with the same request id. When the node woke over ten minutes later, it stored the lines again.

**Cause.** As in [a repeat that is cut off](cut-off-repeat-is-doubled.md), but the delay came before the node had read the request.

**Fix.** The same. A request's age counts from the node's last write on that connection, or for its first request from when the kernel last received data. That is read once, before any byte is taken, since reading lets more arrive. A delay in a proxy or in the network cannot be seen, and counts as part of the writer's ten minutes.

**Test.** The cases `paused-node-doubles-post` and `long-pause-doubles-forgotten-post`.

**Cost.** As there.
