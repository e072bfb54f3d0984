# An upgrade failed an open job on tmpfs

Found by a tester, a model, in release 0.8.0.

**How it showed.** A `--shared` job that 0.7.0 had begun on tmpfs failed under 0.8.0 with "changed while the job ran".

**Cause.** The old listing was merged into the new one, which appended its one checksum to the new list of them. Readers then cut the input into one stripe too many.

**Fix.** [The old listing is kept whole](upgrade-in-mid-sort-loses-a-file.md), so no repeated field is merged. Its checksum is that of a single stripe, and still shows a change made during the upgrade.

**Test.** `upgrades/upgrade_fails_open_job_on_tmpfs`.

**Cost.** None.
