# The alert for a failed job stayed at 0

**Found by** independent testing of 0.6.0, by a model. A later job had been cancelled before the first one failed.

**Cause.** The metric took the ended job that was submitted last.

**Fix.** It takes the one that ended last.

**Test.** `tests/cases/http/failed_job_missing_from_metrics.py`.

**Cost.** None.

**A tester's try at this fix.** A job that failed while uploading was in no list, so the alert stayed at 0. It is now listed (`tests/cases/http/failed_upload_raises_no_alert.py`).
