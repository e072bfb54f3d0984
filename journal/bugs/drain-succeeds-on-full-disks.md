# A drain succeeded although the other disks were filled

Found by the project's own run of the cases. The case was wrong, and the drain was safe.

**How it showed.** `cluster drain` exited 0 where the case expects "No space".

**Cause.** The case filled the disks as soon as the job's runs had been deleted. An origin still has its run open for about 2 s, so 1.3 to 2.1 MB came free on a disk after it had been filled. If two disks got that, all copies fitted.
In 44 runs that counted free blocks and files, 5 drains exited 0. In each, two disks had room, the drained node was empty, and the other three held 48 copies of the 24 ranges.

**Fix.** The case also waits until no deleted run is open. Its trigger, limits and verdict are the same.

**Test.** The case `drain-without-room-never-ends`.

**Cost.** None.
