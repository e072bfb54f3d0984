# A late S3 object was said to fail a job

A limit that a model took from the manual. **It does not happen.**

The manual said that an object which arrives late, but is dated before a listed one, may fail the job. A list holds only each object's name, size and ETag, so no date is compared.

**Test.** `s3/late_s3_object_fails_job` completes such an upload after each of a job's first four listings. All jobs commit.
