# A change of leader retired a running node

Found by a tester, a model, in release 0.8.0.

**How it showed.** A node that was a second late to answer a new leader was taken for down by its drain, and retired.

**Cause.** A drain retired any node that the leader called down.

**Fix.** [Only `--retire` retires](retired-node-input-left-out.md). The drain may still say that such a node may stay down, which is true of its data.

**Test.** `membership/election_retires_running_node`. It first held the drain up with a slow reader, which stopped working once [open versions were repaired](open-version-is-not-repaired.md). It now slows the links until the node is paused. Slowed for longer, 0.8.0 passed it too.

**Cost.** None.
