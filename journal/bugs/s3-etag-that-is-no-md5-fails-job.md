# An ETag that is no MD5 fails a job

- **Found by** a tester (a model). 0.6.0 commits.
- **How it showed:** with MinIO's `--no-compat`, every job on a sound object, even on an export, failed with "was damaged".
- **Cause:** the fix for lasting damage took a mismatch with an ETag of an MD5's shape for damage. By its source, that server uses a random UUID in place of the MD5 of any object or part that comes without `Content-MD5`.
- **Fix:** every PUT now has `Content-MD5`, so exports have true ETags. A stored checksum that matches outweighs an ETag that does not. On MinIO, an ETag with the six fixed bits of a UUID is not held against an object.
- **Left:** another program's upload in parts, with neither header. Its ETag is the MD5 of UUIDs, which has no mark. The sound object there, and a damaged copy on a MinIO without the option, give answers of the same form: bytes that are the same in each read and miss the ETag. No rule can commit one and refuse the other, so both are refused, with advice. A second look at MinIO's source found no answer to a read that depends on the option: it changes only uploads, the hashing of request bodies and a warning at the start. Undoing the check would let a damaged copy commit again, which is worse.
- **Cost:** an MD5 of each exported part. On an ordinary MinIO, one MD5 in 64 looks like a UUID, so [lasting damage](s3-lasting-damage-commits.md) to such an object without a checksum is not caught, as in 0.6.0.
- **Tests:** the cases `s3-etag-that-is-no-md5-fails-job` and `s3-uuid-etag-fails-job`; `s3-made-up-etag-of-parts-fails-job` is [marked](../s3-checks.md#limits).
