# One damaged S3 listing commits a table without an object

Found by later testing, by a model.

**How it showed.** A flipped bit hid the newest object from the first listing. The other nodes saw it, and took it for a late arrival.

**Cause.** A listing has no checksum, and the first one fixes the input.

**Fix.** Without TLS, each page is asked for until it has come twice alike, with its mark of being the last. A page that differs six times running is busy, and is taken as it is.

**Tests.** `tests/test_s3_faults.py`.

**Cost.** Twice the requests for listings over plain HTTP.
