# Start in rotation keeps old roots

Found by a tester, a model.

**How it showed.** A node that was down during an edit of the cluster file and a `cluster rotate` starts with the settings from before the edit, so jobs on the new input root fail and the removed root stays readable until it is restarted again. It came with a fix since 0.8.0.

**Cause, by the tester's reading.** src/cluster/node_start.cpp:68, settle_config. `catch_up` shows only the old token, so keepers no longer answer with the bundle (src/node/config_sync.cpp:78). They push it to the node's address, where nothing listens yet. So `pin_nodes` (line 76) and the rest of the start use the stale file, and the bundle comes only afterwards.

**Fix.** The node [waits for the bundle](start-in-rotation-misses-move.md) before it reads any setting.

**Test.** The case `start-in-rotation-keeps-old-roots`.

**Cost.** None of its own.
