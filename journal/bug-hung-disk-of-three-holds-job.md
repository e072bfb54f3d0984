# One hung disk of three holds a job

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** A job on shared input had no verdict after 120 s.

**Likely cause.** No sort counts as late until three times as many have finished as are left.

**Test.** The cases `one-hung-disk-of-three-holds-job` and `two-hung-disks-hold-job`, expected to fail.
