# One late refusal by one disk ended the waits for a mirror

Found by a tester, a model. It came with [the fix for busy machines](busy-machines-wait-for-room.md), and is in no release.

**How it showed.** A disk filled under a copy that had run for 50 s. A merge and `job wait --mirrored` failed at once, although three other disks had room (2 of 2).

**Cause.** The stretch of refusals began when the first refused copy did, so that copy alone could cover a waiter's patience.

**Fix.** At most 12 s of a refused copy's time count, so a wait ends only after three refusals or more, unless the disks rest between them.
At first only the first refusal was capped, and a tester showed the same with a second: the case `early-and-late-refusal-fail-merge`.

**Cost.** None in format or protocol. Where refusals take over 12 s, a hopeless wait ends that much later.

**Tests.** The cases `one-late-refusal-fails-merge` and `one-late-refusal-fails-drain` (a tester saw `cluster drain` fail in the same way, 2 of 2), and `OneLateRefusalEndsNoWait` in `replica_repairer_test.cpp`.

**Open again.** In one of three full runs after the fixes since 0.8.0, a task of the merge failed on the full disk, and the merge had not ended 60 s later. The cause has not been found, and may be one of those fixes.

Run on its own, four at a time, the case stalled in 5 runs of 12. In the one log that was read, a single task of the merge failed on the full node, as it wrote a spill file, and no node logged anything afterwards.
The guess that this attempt had used up the byte bound was right. In 1 run of 15, with the job's status read at the stall, it was "waiting: the bound on sorting bytes cannot pay for work that must be done again".
The range was being sorted anew on the node whose disk then filled, and the budget would not pay to move it a second time. The keys' D is 19 MB, so by reading the true bound has room, and the job has proven too little of it.
Having the holders prove more when a merge is stuck, as the planner does before it starts, was not built.
