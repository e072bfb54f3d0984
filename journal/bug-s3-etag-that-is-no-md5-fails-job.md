# An ETag that is no MD5 fails a job (open)

- **Found by** a tester (a model). 0.6.0 commits.
- **How it showed:** with MinIO's `--no-compat`, every job on a sound object, even on an export, fails with "was damaged".
- **Cause:** the fix for lasting damage takes a mismatch with an ETag of an MD5's shape for damage. That server's ETags have the shape but are random.
- **Not fixed.** In both cases every read gives the same bytes, and they do not match the ETag. Letting a second read decide would commit damaged input again (`s3-lasting-damage-commits`), which is worse. The error and docs/s3.md now name this cause and a way round it.
- **Not tried:** sending `Content-MD5` with exports, which would help only those; a setting for such servers.
- **Test:** `tests/cases/connectors/s3_etag_that_is_no_md5_fails_job.py`, marked.
