# Cluster commands exited 0 when every node refused them

**How it showed.** Found by independent testing of 0.6.0 (a model). From a copy that had missed a rotation, `sync`, `drain --undo` and `add` succeeded and changed nothing. They called the nodes "not running".

**Cause.** A refused handshake looked like a node that is down.

**Fix.** A reply says whether the peer refused the handshake, for its secret, release, TLS setting or address. A command that all nodes refuse fails before it changes its own copy.
One that some refuse fails after it, and names them. `cluster status` gives the reason too, in place of its advice to recover.

**Tests.** The case `tokens/revoked-copy-success`; `tests/test_cluster_file.py`.

**Cost.** A command tries a refusing node for five seconds, since it may be fetching new secrets.
