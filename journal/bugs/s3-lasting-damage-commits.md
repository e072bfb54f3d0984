# A cache's bad copy of an S3 object commits as keys

Left by [reading twice](s3-damage-behind-tls-commits.md), as its author, a model, noted.

**How it showed.** A proxy gave every read of one range the same wrong byte. The job exited 0 with a key that was not in the input.

**Cause.** Nodes share a plain object out by ranges, so none of them could compare it with its ETag.

**Fix.** The reader of the first piece also reads all of the object, and compares it with all that the server offers: the ETag if that is made of MD5s, and the checksum that a HEAD with `x-amz-checksum-mode` gives. Either may be composite; the parts' sizes come from a HEAD for each.
The ETag counts under the server's own key (`AES256`) too. For parts it does so only on AWS, since MinIO's source disagrees with itself there. The ranges that were sorted [must add up to that read](s3-bad-cached-range-commits.md).

**What cannot be fixed.** The case `s3-lasting-damage-without-checksum` shows a limit, which [the job tells of](../s3-checks.md). Its object has a KMS key and no checksum. By AWS's reference, its ETag is then no hash of its bytes, and a client cannot compute it.
Take a server with the object A, behind a cache that turns it into B in every answer, and a sound server with the object B, of the same size and time. The second may have any ETag, so also that of the first. Every request then gets the same answer from both, and a node must do the same for both. It can avoid wrong keys in the first only by refusing the second, and so all sound objects of this kind.
(The case's ETag happens to be A's MD5, since only its proxy speaks of KMS. A node sees just that it is not B's, as with any such object.)

**Tests.** The cases `s3-lasting-damage-commits`, `s3-lasting-damage-in-parts-commits` and `s3-lasting-damage-under-default-encryption`; `tests/test_s3_faults.py`.

**Cost.** A third download of a cut object, by one node. An earlier limit of 5 GiB is gone, so a huge plain object now takes one node as long as a compressed one does. Sharing that out was not tried: it would take one way for CRCs, which add up, and another for parts. One request for the checksum, and one for each part's size. None was timed, and AWS itself was not tried.
