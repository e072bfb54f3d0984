# A refused upload hid a later commit from the metrics

Found by a tester, a model. It came with [the fix for request ids](failed-upload-job-frees-its-request-id.md), and is in no release.

**How it showed.** `table_last_job_failed` stayed 1 after a job ahead of the refused one had committed (2 of 2).

**Cause.** The metrics took any failed job with a spec to have ended in its turn, and a refused upload now has one.

**Fix.** Its record keeps `loading_for`, by which the metrics tell that it never left its upload.

**Test.** The case `refused-upload-hides-later-commit`.
