# `cluster add` took a dead host for one that had yet to start

Found by a model that read [an earlier fix](add-makes-dead-node-keeper.md).

**How it showed.** The newest host died, and the leader changed. `cluster add` then made that host a keeper to save a rack, and drains failed.

**Cause.** Only the leader was asked whether the node had ever run, and it knows just its own term.

**Fix.** Each node calls the keepers as it starts. They note the highest that has, beside their cluster files, and `add` asks them too.

**Test.** The case `add-takes-newest-host-for-unstarted`.

**Cost.** One more call to the keepers in such an `add`, and one field in their answer. With read-only cluster folders, they forget once all have restarted.
