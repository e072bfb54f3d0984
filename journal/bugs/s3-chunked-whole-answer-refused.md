# A server that streams whole objects in chunks is refused

Found by a later tester, a model, in [this fix](unpacked-object-commits-short.md).

**How it showed.** A proxy answered 200 with the right ETag and bytes, in chunks. The job failed with "the server does not send ... as it is stored". 0.6.0 read it.

**Cause.** A missing length was taken for a wrong one.

**Fix.** An answer without a length is counted to its end, and asked for again. It is refused only if that count is not the object's size.

**Test.** The case `s3-chunked-whole-answer-refused`.

**Cost.** One more download from such a server.
