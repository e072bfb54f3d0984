# `per_node` had no input after a late change of leader

Found by independent testing of 0.6.0, by a model.

**How it showed.** The leader was killed near the end of the exchange. `input_files` and `input_bytes` were 0 for every node.

**Cause.** They were taken from the sources at the verdict. The old leader's source was gone, and with no range left to do, the new one never formed a source set.

**The fix.** They are stored with the plan, and stand unless the leader has a whole source set at the verdict.

**Test.** The case `per-node-input-zero-after-leader-change`.

**Cost.** About ten bytes a node in the plan's write.
