# `--report` kept last night's verdict

**Found by** a tester (a model). With the cluster down, `submit` exited 1, and the file still said `committed`.

**Cause.** No report was written when the leader could not be reached, since the verdict might be open. The old file was never cleared.

**Fix.** The file is emptied before anything else is done. The verdict counts as open only once the job has been offered; before that, a report of failure is written.

**Tests.** The case `stale-report-after-failed-submit`.

**Cost.** With `--report`, a job that uploads nothing asks for the cluster's status first.
