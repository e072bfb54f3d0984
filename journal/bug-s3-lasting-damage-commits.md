# A cache's bad copy of an S3 object commits as keys

Left by [reading twice](bug-s3-damage-behind-tls-commits.md), as its author, a model, noted.

**How it showed.** A proxy gave every read of one range the same wrong byte. The job exited 0 with a key that was not in the input.

**Cause.** Nodes share a plain object out by ranges, so none of them could compare it with its ETag.

**Fix.** The reader of the first piece also reads all of the object, if its ETag is an MD5. That includes objects with the server's own key (`AES256`), by the documents of AWS and MinIO.
For an object of up to 5 GiB that was uploaded in parts, it asks for their sizes, and compares the MD5 of their MD5s. The second read of a whole object does that too.

**Left.** The case `s3-lasting-damage-without-checksum` is expected to fail. With a KMS key the ETag is no hash of the content, so no read of the ETag and the bytes can tell a bad copy from a good one. S3's optional checksums were not tried.
Encrypted parts are not compared, since MinIO's source disagrees with itself on their ETag; that leaves out multipart objects on AWS. For one of over 5 GiB, each node would have to hash whole parts, and the leader join the hashes. A bad cache that only some nodes use also goes unnoticed.

**Tests.** The cases `s3-lasting-damage-commits`, `s3-lasting-damage-in-parts-commits` and `s3-lasting-damage-under-default-encryption`; `tests/test_s3_faults.py`.

**Cost.** A third download of such objects, by one node each, which a cancel does not cut short. One request for each part's size. Neither was timed.
