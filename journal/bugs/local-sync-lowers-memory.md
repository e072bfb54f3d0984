# `sync` accepted too low a `memory_bytes` on a local cluster

Found by a tester, a model. It was a gap in [an earlier fix](lowered-memory-is-passed.md).

**How it showed.** Beside a takedown of 16 MB, `sync` accepted 64M, and after a restart the leader took 104 MiB.

**Cause.** A local folder has no earlier file to compare with, so the memory never looked lowered.

**Fix.** While most keepers answer, a local `sync` always asks the leader what it needs.

**Test.** The case `local-sync-lowers-memory`, which failed before.

**Cost.** Two more calls in a local `sync`, and a wait of 10 s if the keepers run but have no leader.

**Left.** Local nodes read the edited file itself, so a restart in spite of the refusal runs on it, as in `memory-lowered-while-stopped`.
