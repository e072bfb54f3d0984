# On busy machines, waits for a mirror without room do not end

Found by the project's own run of the cases, beside the end-to-end tests. **It is open.**

**How it showed.** `job wait --mirrored` and two merges had not ended after 60 to 90 s, though they should fail after 45 and 30. All three cases had held in the run before.

**Likely cause.** `disk_error` is cleared by any copy that runs for long enough, so that freed disks are not called full, and each such moment restarts the timers. On a busy machine a copy that will be refused can run so long. No fix has been tried.

**Tests.** The cases `mirror-without-room-never-ends`, `night-on-unmirrored-base` and `night-without-room-fails-late`, which are expected to fail and can miss.
