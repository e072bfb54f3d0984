# Whether disks had room was judged by each range's past refusals

Found by a tester (a model).

**How it showed.** After space had been freed, a drain over slow links failed with the old "No space left on device" while its copies were arriving. And with nearly full disks, a merge that was to fail after 30 s took 66 to 195 s.

**Cause.** `ReplicaRepairer::disk_error` called a running copy hopeless if its range had been refused three times. That stayed so until some copy ended, and it became so only when every range had had three turns.

**Tests.** The cases `freed-disks-still-called-full` and `night-without-room-fails-late`.
