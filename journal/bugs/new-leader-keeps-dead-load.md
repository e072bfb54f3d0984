# A new leader kept a dead load's room from its retry

Found by a tester, a model. It came with the fix for [a load that another dataset's failed](other-datasets-load-fails-cut-off-load.md), and is in no release.

**How it showed.** A `load` was killed along with the leader. Each retry failed with "No space left on device" until the dead one's `--patience` was over.

**Cause.** A dead load gives way to a later one of its dataset, but only the old leader knew that name.

**Fix.** The job's record has the name. One that release 0.8.0 began has none, and gives way to any later load. A load or upload that fails for lack of room now also ends all dead ones, whatever they were for, so its retry finds their room.

**Test.** The cases `new-leader-keeps-dead-load` and `dead-load-keeps-needed-room`.

**Cost.** One more field in a load's record.
