# A cache's bad copy of an S3 object commits as keys

Left by [reading twice](bug-s3-damage-behind-tls-commits.md), as its author, a model, noted.

**How it showed.** A proxy gave every read of one range the same wrong byte. The job exited 0 with a key that was not in the input.

**Cause.** Nodes share a plain object out by ranges, so none of them could compare it with its ETag.

**Fix.** The reader of the first piece also reads all of the object, if its ETag is an MD5.

**Left.** The case `s3-lasting-damage-in-parts-commits` is expected to fail, and no fix has been tried for it. The ETag of an object that was uploaded in parts is, on AWS and MinIO, the MD5 of its parts' MD5s.
Such an object may have terabytes, so one node cannot read it: each would have to hash whole parts, and the leader join the hashes. Also unnoticed are damage to an encrypted object, and a bad cache that only some nodes use.

**Test.** The case `s3-lasting-damage-commits`.

**Cost.** A third download of such objects, by one node each. AWS takes up to 5 GB in one piece. That was not timed.
