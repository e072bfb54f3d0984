# One hung disk of three held a job

Found by independent testing of 0.6.0, by a model.

**How it showed.** A job on shared input had no verdict after 120 s. Two hung disks of six did the same.

**Cause.** A sort was judged only by the others, and none counted as late until three times as many had finished as were left.

**The fix.** A node now [says that its disk or its input hangs](hung-disk-stalls-work.md), and its splits then go to others at once, however few sorts have finished. The old rule stays for sorts that are only slow.

**Test.** The cases `one-hung-disk-of-three-holds-job` and `two-hung-disks-hold-job`. Their jobs committed after 25 s and 24 s.

**Cost.** None beyond that fix's.
