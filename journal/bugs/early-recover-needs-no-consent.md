# An early `cluster recover` dropped commits without `--accept-loss`

Found by a tester (a model).

**How it showed.** The command began a few seconds before the survivors listened. It exited with 0, and a committed table was gone.

**Cause.** Its check passed if no keeper answered. The new leader's own check looked only for keepers that knew that they had forgotten something.

**Fix.** The command fails if no keeper answers. Without consent to loss, a new leader also demands that the keepers prove the last write with no help from those given up. So a survivor that misses the command's probe changes nothing either.

**Test.** `tests/cases/catalogue/early_recover_needs_no_consent.py`.

**Cost.** A `recover` that comes too early must be run again.
