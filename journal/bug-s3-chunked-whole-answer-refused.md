# A server that streams whole objects in chunks is refused

Found by a later tester, a model, in [this fix](bug-unpacked-object-commits-short.md). **It is open.**

**How it showed.** A proxy answered 200 with the right ETag and bytes, in chunks. The job failed with "the server does not send ... as it is stored". 0.6.0 read it.

**Likely cause.** A missing length is taken for a wrong one.

**Test.** The case `s3-chunked-whole-answer-refused`, which is expected to fail.
