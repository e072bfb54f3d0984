# A cache's bad range commits if the object seems to have no checksum

Found by a tester, a model.

**How it showed.** On MinIO with its defaults, an object's true MD5 had the form of a UUID, as one in 64 has. One bad cached range committed as a wrong key.

**Cause.** The ranges of a shared object were [held against a whole read](s3-bad-cached-range-commits.md) only if a checksum could prove that read.

**Fix.** They always are. Without a checksum the whole is read twice, so that passing damage only makes the node try again. An ETag that proves to be the MD5 spares the second read.

**Test.** The case `s3-md5-like-uuid-is-unchecked`.

**Cost.** One node downloads a shared plain object twice more if it has no checksum, as with a KMS key. Not timed.
