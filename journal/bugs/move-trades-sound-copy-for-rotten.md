# A move traded a sound copy for a rotten one

Found by a tester, a model, in release 0.8.0.

**How it showed.** A move laid a delta on an old, rotten file of its target, and deleted the sender's copy. One lost disk then lost the range.

**Cause.** The sender asked its target only whether it listed a layer. The rebalancer then deleted by counting holders.

**Fix.** The target checks a layer, and all below it, before it says that it has it (`vouch_for_layer`). One that fails is sent. Every copy of a delta takes this way. For a job's own copies an earlier check counts, since its commit has its own rule. The rebalancer also has the copy that stays checked before it gives one up. If that fails, both ends keep theirs, and the repairer sorts them out.

**Test.** `tests/cases/copies/move_trades_sound_copy_for_rotten.py` and `RebalancerTest.NoCopyIsGivenUpUnlessTheOneThatStaysPassesItsCheck`.

**Cost.** A move reads one more copy of its range from disk, and a repair or move reads the layers that its target already has.
