# An S3 object that does not match its MD5 commits

Found by a later tester, a model, as what [this fix](damaged-s3-bytes-become-keys.md) leaves.

**How it showed.** A proxy gave one object with the same wrong bit each time. The job exited 0 with a key that was not in the input.

**Cause.** Since not every ETag is an MD5, a mismatch only led to a second read, which was compared with the first.

**Fix.** A whole object that does not match an ETag of 32 lower-case hex digits fails by name, unless the answer tells of encryption (now [only with another key than the server's](s3-lasting-damage-commits.md)) or of a composite object. For those a second read still decides, so the same damage twice is not caught there.

**Test.** The case `s3-wrong-md5-is-accepted`.

**Cost.** A server that makes up such ETags for plain objects is now refused. None was tried.
