# Bare layer deleted before repair

Found by a tester, a model.

**How it showed.** If a node restarts without a range's delta, and the other copy's whole file has unseen rot, the node's sound whole file may be deleted before the repair, so the range is lost.

**Cause.** A starting node lists a bare layer as a segment (src/node/store/store_folders.cpp:68). Its job is dead, so `delete_dead_files` (src/leader/tables/table_manager.cpp:547, 559) spares it only if a table has a known loss, or a live version names it. While the range is only at risk, because its rot has not been met yet, neither holds.

**Fix.** `DeletionGuard`, which the sweep's deletions pass, follows each range at risk down its holder's layers, and spares those files on all other nodes. If the repair then meets rot, the salvage has a sound layer to send.
Keeping all of a dead job's segments while a range is at risk was rejected, since a repair on full disks may need their room.

The tester also saw a salvage that seemed to stall. Each node was always sent the layer for its first set-aside file, so one that kept failing held up the rest. They now take turns. That this was the tester's stall is not proven.
By reading, a second cause remains: `TableManager::recount` tells the nodes that a job is over while a salvage's copy is charged to it, which calls off a copy that outlasts the count.

**Cost.** A spared file keeps its room until the next sweep of its job after the repair, which any commit or change of nodes sets off.

**Test.** The case `bare-layer-deleted-before-repair`, which is a race, and both tests in `src/job/copies/layer_salvage_test.cpp`.
