# Start in rotation misses move

Found by a tester, a model. **It is open.**

**How it showed.** Nodes that were stopped during a synced move of their data folders and a `cluster rotate` start in the old, now empty places, so a table that is then committed there cannot be read after their next restart. It came with a fix since 0.8.0.

**Cause, by the tester's reading.** As for membership.start_in_rotation_keeps_old_roots. In src/cluster/node_start.cpp:68, `catch_up` no longer gets the bundle with the old token, so the node starts on its stale file. `stop_when_moved` does not look at `dir`.

**Fix.** None yet.

**Test.** The case `start-in-rotation-misses-move`, which is expected to fail.
