# A drain succeeds although the other disks were filled

Found by the project's own run of the cases, once in three. **It is open,** and has not been looked into.

**How it showed.** `cluster drain` exited 0 where the case expects "No space". The table read back whole. Space may have been freed after the disks were filled, in which case the test is wrong.

**Test.** The case `drain-without-room-never-ends`, which is expected to fail and can miss.
