# Whether disks had room was judged by each range's past refusals

Found by a tester (a model).

**How it showed.** After space had been freed, a drain over slow links failed with the old "No space left on device" while its copies were arriving. And with nearly full disks, a merge that was to fail after 30 s took 66 to 195 s.

**Cause.** `ReplicaRepairer::disk_error` called a running copy hopeless if its range had been refused three times. That stayed so until some copy ended, and it became so only when every range had had three turns.

**The fix.** A copy is also hopeless if its target has refused three, whatever their ranges. And no copy is hopeless once it has run for twice as long as the slowest refused one, plus 3 s.

**Tests.** The cases `night-without-room-fails-late` (it now fails the merge after 31 s) and `freed-disks-still-called-full`. The second depends on timing, and held in one run without the fix, so `replica_repairer_test.cpp` has a test that always fails without it.

**Cost.** None in format or protocol.

**Replaced.** These guesses [failed on busy machines](busy-machines-wait-for-room.md), and the old error could still end a command just after space was freed. Now only a new refusal ends a wait.
