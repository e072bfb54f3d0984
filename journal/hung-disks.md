# A job while one disk hangs

A node whose disk hangs still answers, and serves its slices from memory. In two trials, one job on shared input had not committed after 60 s.
`stall_jobs_go_round_a_hung_disk` runs three jobs while one disk of four hangs for good.

| Build | Runs that committed within 120 s |
|---|---|
| Before | 0 of 3 |
| A range no longer waits for an attempt that has lost its race | 0 of 3 |
| And after 20 s, recovery files take the place of runs that are not synced | 4 of 4, in about 43 s |

**The first guess was not the whole cause.** By the source, a range got no recovery file while its losing attempt hung, and that is fixed. But the jobs stood in the phase `committing`: every range was safe, and
the commit waited for the hung node to sync its runs. The second change was not run without the first.

The judge of safety already had a stricter mode for after the commit, in which only synced runs are a copy. The scheduler now switches to it if at most a quarter of the sources are late. If more are, all disks are slow, and
recovery files would be no quicker. A node that gives its own runs up after a time limit was not built: on a merely slow disk it would sort them again and again.

Half of the 43 s is the wait until the hung node refuses recovery files. [stalled-uploads.md](stalled-uploads.md) has that rule.

Those four runs were reported as failed all the same. The new case had only polled for the commits, so the checker knew of no verdict that could explain the tables. It now also waits for each job, with the same limits.
