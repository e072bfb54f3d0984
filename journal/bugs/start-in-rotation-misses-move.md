# Start in rotation misses move

Found by a tester, a model.

**How it showed.** Nodes that were stopped during a synced move of their data folders and a `cluster rotate` start in the old, now empty places, so a table that is then committed there cannot be read after their next restart. It came with a fix since 0.8.0.

**Cause, by the tester's reading.** As for tokens.start_in_rotation_keeps_old_roots. In src/cluster/node_start.cpp:68, `catch_up` no longer gets the bundle with the old token, so the node starts on its stale file. `stop_when_moved` does not look at `dir`.

**Fix.** A starting node that hears of a later bundle, but is not sent it, asks for the cluster file alone, which holds no secret. It listens at its address in that file until the keepers have called it there, and only then opens its data folder.

The same mistake needs no rotation: a node that started while no keeper answered kept its outdated settings too. So if a node's folder, HTTP address, memory, threads or roots change before its first lease, it takes no lease and starts again.
That restart ran the path of `/proc/self/exe`, which ends in "(deleted)" once an upgrade has replaced the program, so the node exited. It now runs that link itself.

**Test.** The case `start-in-rotation-misses-move`, also with the variant `address`, and `lone-start-keeps-old-settings`.

**Cost.** Such a start takes at least half a second longer. A node that the keepers cannot call waits, and logs `secrets_awaited`.
