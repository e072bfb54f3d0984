# An S3 object that does not match its MD5 commits

Found by a later tester, a model, as what [this fix](bug-damaged-s3-bytes-become-keys.md) leaves. **It is open.**

**How it showed.** A proxy gave one object with the same wrong bit each time. The job exited 0 with a key that was not in the input.

**Likely cause.** Since not every ETag is an MD5, a mismatch only leads to a second read, which is compared with the first.

**Test.** The case `s3-wrong-md5-is-accepted`, which is expected to fail.
