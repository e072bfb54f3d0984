# A clock that was set back hid a failed job, and held a mirror up

Found by reading each use of the wall clock, to settle whether a step breaks a promise. **Both are fixed.**

| Use | After a step |
|---|---|
| Leases, watches, patience, pins | Nothing: they use clocks that never jump |
| The order of jobs and of versions | Nothing: they are numbered |
| Certificates | Valid from 1970, for 30 years after they were made |
| `table_last_job_failed` | **It went on showing the job from before the step.** A job that seems to have been submitted before its predecessor now counts as the later one |
| A mirror yields to jobs for ten minutes | **It yielded for as long as the step.** The leader now also counts on its steady clock |
| Which old reports are abridged first, when idle nodes flatten layers, durations in reports | The order, the moment or the figure is off |
| S3's signatures | The server may refuse them, which fails the job |
| Changes to input | [The clocks must agree](../../docs/input.md). Not examined here |

**Tests.** The cases `clock-step-back-hides-failed-job` and `clock-step-back-delays-mirror`.

**Cost.** None.

## etcd losing unsynced writes

This breaks no promise. A write is confirmed by the keepers' syncs, and a new leader takes the newest state among them and etcd. The case `etcd-loses-unsynced-writes` shuts etcd's file systems down without a flush, under load.
It then also puts each member back to another earlier moment, as disks that lie about syncs would. It holds, and held before any change.
