# A made-up ETag of parts fails a job on a sound object

Found by a tester, a model. **It is open, and no fix is possible.**

**How it shows.** MinIO runs with `--no-compat`, and an object was sent in parts with neither a checksum nor `Content-MD5`. The job fails, says that the object was damaged, and names this cause and its cure.

**Cause.** That server gives each such part a random ETag, and the object the MD5 of those. It has the form of a true one, and the bytes do not match it.

**Attempt.** A second model looked for anything that tells the two modes apart. It stored the same part on MinIO in each, and compared all headers and fields of HEAD with checksums, GET of a part, GetObjectAttributes, ListParts and ListObjectVersions.
Apart from times and counters of requests, only the ETag's digits differ. A part's own ETag would tell, but no call gives it once the upload is complete. A trial upload would tell too, but nodes may only read their input.

**Proof.** In one history, MinIO has the sound object B under a made-up ETag. In the other, it has A under its true ETag, and the way damages it into B in every answer. An MD5 of unknown bytes looks as random as a made-up one, so all answers can be the same.
The first asks for a commit, and the second, which is the case `s3-lasting-damage-in-parts-commits`, forbids it. A refusal loses nothing, so the job refuses.

**Tests.** `s3/s3_made_up_etag_of_parts_fails_job` is marked. `s3-made-up-etag-gives-no-advice` demands the advice.
