# Bare layer deleted before repair

Found by a tester, a model. **It is open.**

**How it showed.** If a node restarts without a range's delta, and the other copy's whole file has unseen rot, the node's sound whole file may be deleted before the repair, so the range is lost.

**Cause, by the tester's reading.** By reading. A starting node lists a bare layer as a segment (src/node/store/store_folders.cpp:68). Its job is dead, so `delete_dead_files` (src/leader/tables/table_manager.cpp:547, 559) spares it only if a table has a known loss, or a live version names it. While the range is only at risk, because its rot has not been met yet, neither holds.

**Fix.** None yet.

**Test.** The case `bare-layer-deleted-before-repair`, which is expected to fail.
