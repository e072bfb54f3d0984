# A broken S3 answer with status 200 is not retried

Found by independent testing of 0.6.0, by a model.

**How it showed.** One listing that was cut short failed the job.

**Cause.** The body was parsed after the retries.

**Fix.** It is parsed within them. A part without an ETag is sent again too. An HTML page still fails at once.

**Tests.** The case `s3-bad-200-not-retried`; `tests/test_s3_faults.py`.

**Cost.** None.
