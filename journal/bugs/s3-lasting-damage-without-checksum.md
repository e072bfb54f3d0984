# Lasting damage to an S3 object with no hash commits

Left by [an earlier fix](s3-lasting-damage-commits.md), whose author, a model, argued that no fix exists. A second model found a part that can be told apart. **The rest is open.**

**How it showed.** An object had a KMS key and no checksum, and a proxy changed one byte of every answer. The job exited 0 with a wrong key and a warning.

**Cause.** Such an object is read twice, and both reads asked for the same URL. So a cache with one bad copy gave it twice.

**Fix.** A second read now adds `?x-id=GetObject`, as AWS's SDKs for Go and JavaScript do in each request. A cache keys its copies by URL, so it fetches that one anew, the reads differ, and the job fails with the object's name.
`Cache-Control: no-cache` would not do: a cache may then revalidate by the ETag, which has not changed, and serve the same bad copy.

**No fix is possible if every answer is damaged alike.** In one history, the server has the object A, and something on the way turns it into B in every answer. In the other, the server has B and all is sound.
Under a KMS key the ETag is no function of the bytes that a client can compute, so both may have the same ETag, size and time. Each request that a reader may make then gets the same answer in both.
The first forbids committing B. The second demands it, or no plain object under a KMS key that was stored without a checksum could be read, and the case's control is just that. Only the writer can add the evidence, by a checksum or by compression.

**Tests.** `s3/s3_cached_damage_without_checksum` holds. `s3/s3_lasting_damage_without_checksum` is marked.

**Cost.** A cache may hold such an object twice. The parameter was tried on MinIO alone.
