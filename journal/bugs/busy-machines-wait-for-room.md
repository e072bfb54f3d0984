# On busy machines, waits for a mirror without room did not end

Found by the project's own run of the cases, beside the end-to-end tests.

**How it showed.** `job wait --mirrored` and two merges had not ended after 60 to 90 s, though they should fail after 45 and 30.

**Cause.** The leader guessed whether a running copy had found room, by how often its range and its target had been refused and by how long it had run. Each good guess cleared the error, and that restarted the waiters' timers.
On a busy machine a copy that will be refused can run for any time.

**Fix.** The guesses are gone. `ReplicaRepairer::refusal` gives the stretch of time in which every copy that began was refused. It ends at the latest refusal, or where the oldest running copy began, and any success clears it.
A waiter fails once that stretch covers its patience (`protocol/disk_refusal.h`). So only a new refusal can end a wait, and no slow copy can restart one.

**Tests.** The cases `mirror-without-room-never-ends`, `night-on-unmirrored-base` and `night-without-room-fails-late`, which showed it only now and then. `replica_repairer_test.cpp` has refusals that take ever longer, and a copy that takes ten minutes.

**Cost.** A wait fails later by the time that one refusal takes, or a rest of up to 6.4 s. `TableSummary` and `JobView` have a new field.
