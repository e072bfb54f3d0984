# Failing jobs used up the reserve that `rm` needs

Found by reading, by a model, as what was left of [takedown-on-full-disks-stops-the-cluster](takedown-on-full-disks-stops-the-cluster.md).

**How it showed.** On full disks, some hundreds of jobs with long paths failed, and then neither `rm` nor `cat` ended.

**Cause.** Each job writes a few records, which drew on the keepers' reserves with no limit. Only takedowns were checked for room.

**Fix.** A job's first record is checked too, so loads, uploads and appends are refused as well once half of the reserve is used. A small record goes by the keepers' last answers while those show room, so a job costs no further call.

**A suspicion that did not hold.** A disk that fills between a large takedown's check and its write seemed able to lose its reserve. But each piece of 128 KiB is checked. The case `disks-fill-under-takedown` fills all disks in the middle of one, and holds with no fix.

**Test.** The case `failing-jobs-use-up-the-reserve`.

**Cost.** If the disks of most keepers stay full, new jobs are refused even if other nodes have room. They used to run until the cluster had no leader.
