# One lucky copy restarted a wait for room

Found by the project's own run of the cases.

**How it showed.** `mirror-without-room-never-ends` failed once: `job wait --mirrored` had not ended after 90 s.

**Cause.** Up to three copies race for a disk's last room, and mostly fail together. By the logs, one got it 46 s into the wait, and any success cleared the stretch of refusals.

**Wrong guess.** The [cap on the first refusal](one-late-refusal-fails-merge.md) had just been added, but that refusal had come within a second.

**Fix.** One quick copy to a disk that has been refusing clears nothing. A second to that disk does, as does a copy of over 5 s, or one to any other disk.

**Cost.** A wait may fail while disks take single copies between refusals. The mirror goes on regardless.

**Tests.** That case, which failed 1 of 8 runs before and took 68 to 101 s, and 0 of 15 after, in 60 to 67 s; and `ACopyThatGetsADisksLastRoomRestartsNoWait` in `replica_repairer_test.cpp`.
