# One rule chooses an S3 object's check

## The problem

Release 0.7.0 had a branch for each server that had been seen, and did nothing where none fitted. A tester, a model, compared it with S3's documents and other servers. Three cases fail on it:

| Case | What happened |
|---|---|
| `s3-newer-checksums-ignored` | S3 has ten checksums, and five were known. Damage that SHA-512 or MD5 showed was committed |
| `s3-parts-unchecked-if-head-lacks-sizes` | The server told the parts' sizes only to a GET. The check was dropped without a word, and damage was committed |
| `s3-etag-without-part-count` | The ETag of parts lacked its `-N`. It was taken for the MD5, and a sound object failed the job |

## The rule

Each hash that the server states is computed in each way that it may have been made: of the whole, or of parts. A match proves the object sound, however the way was found. A mismatch proves damage only if the way is *binding*, that is, if the server's own answers call for it.
With no match and no binding way, the object is *unchecked*, and the job says so. So a guess can save a sound object, and can never pass or blame a wrong one.

`s3/object_hashes.cpp` chooses, `s3/object_checksums.cpp` computes, and `ObjectReader::verify` is the only caller. The separate checked read for shared objects is gone.
The ten names are those of AWS's reference and its SDKs. The byte order of the XXHashes, and the tests' values for them, are as in AWS's library aws-checksums.

## Options for an ETag with no count

Only the last was built. The others fell by argument.

| Option | Why not |
|---|---|
| Know lakeFS by its headers | The case's answers have none that mark it, and the next server would need another branch |
| Above 5 MiB, bind the MD5 only if the server confirms that there is one part | On every server that ignores `partNumber`, damage that 0.7.0 refuses would commit with a warning |
| Keep the MD5 binding, and also try the usual sizes of parts | Chosen. It commits only on proof. With parts of another size the job still fails, with advice |

## Reads

The likeliest hash is computed during the read that is sorted. Only if it misses is the object read again, with all ways at once. That is up to twelve MD5s if the server tells no sizes; it was not timed.
Downloads of a sound object, counted from the code, and for the first two rows now also by a test:

| Object | 0.7.0 | Now |
|---|---|---|
| One reader; the ETag is the MD5 | 1 | 1 |
| One reader; a checksum, or an ETag of parts | 2 | 1 |
| One reader; unchecked | 2 | 2 |
| Shared out; checked, or unchecked | 3, or 4 | 3, or 4 |

A hash of parts that lacks its count costs one more. Shared objects could get to one by adding up their pieces' CRCs, or by cutting where parts end. That was not tried.

## Saying so

A source's summary counts its unchecked objects, so the count survives a change of leader, and a later night that keeps those files inherits it. Names go only to the log: the summary travels with each range, where a name would count against the byte bound.
A list of paths that is itself an unchecked object is logged but not counted.

## Limits

Two cases demand what no client can do. For a while they accepted less, and now they are marked as open. Beside `s3-lasting-damage-without-checksum`, `s3-unchecked-object-gives-no-warning` demands the warning; [here](bugs/s3-lasting-damage-commits.md) is why nothing more is possible.
Beside `s3-made-up-etag-of-parts-fails-job`, `s3-made-up-etag-gives-no-advice` demands the right table or a failure that names the cure, since its server answers just as that of `s3-lasting-damage-in-parts-commits` does.

Directory buckets are refused by name. They need other endpoints and signatures, list keys in no order, and there was none to test on. AWS, lakeFS and SeaweedFS themselves were not run for this change; a stand-in plays them.

## A tester's try

A model that did not write the rule gave the stand-in ten more forms of ETag and checksum, and a damaged object of 72 MB to `submit`, `merge` and `load`. No damage committed without a warning. Two forms that MinIO gives failed a sound object, as on 0.7.0, and are fixed:

- All zeros with `-1`, for a file that was put straight into its folder. That cannot be an MD5, so the object is unchecked.
- The true MD5 with `-1`, which its gateways add. It is now one more guess, which can prove an object sound.

Still refused, and known of no server: an empty object's MD5 on one with bytes, and a composite checksum with no count, no type and unknown parts.

**The replaced cases.** `s3-made-up-etag-of-parts-fails-job` is as strict as it can be. Its ETag *is* an MD5, of the parts' made-up ETags, and S3 has no request that gives those once the upload is complete.
`s3-lasting-damage-without-checksum` rightly demands the warning, but it and its siblings took any failure for a refusal. A failure must now name the object as damaged.

## The rule in short

A proxy or cache may spoil bytes, even behind TLS. So each object is compared with the hashes that the server states for it, of the whole or of the parts that it was uploaded in:

- **Its checksum:** CRC32, CRC32C, CRC64NVME, MD5, SHA-1, SHA-256, SHA-512, XXHash64, XXHash3 or XXHash128. AWS gives one to each new object.
- **Its ETag,** if that is made of MD5s. It is not if it is all zeros, or the object has a KMS key, or encrypted parts on a server other than AWS. On MinIO, an ETag with the form of a random UUID counts only if it matches. So does one that lacks its `-N` although the server tells of several parts.

| If | Then |
|---|---|
| One matches | The object is sound |
| None matches | The node tries again. Damage that lasts fails the job, which names the object |
| There is none, or the parts' sizes can be neither learnt nor guessed | The object is *unchecked*: two reads of it must be alike, and the job warns |
