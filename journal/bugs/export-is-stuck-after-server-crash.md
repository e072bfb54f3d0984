# After a crash of the S3 server an export can never be finished

Found by later testing, by a model.

**How it showed.** MinIO was killed while it completed an upload. Every later try got `InvalidPart`.

**Cause.** The upload stayed open without its parts, and an open upload counted as a finished file.

**Fix.** Such an upload is aborted, so the same command writes that file again.

**Tests.** `tests/test_s3_faults.py`.

**Cost.** None.
