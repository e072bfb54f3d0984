# A bad range in an S3 cache commits although the ETag is checked

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** A cache with one bad range, or one host's bad copy, gave wrong keys. 0.6.0 commits them too.

**Likely cause.** `verify_whole` checks a fresh download, and nothing ties that to the bytes that were sorted.

**Not yet tried.** The pieces' CRCs could be compared with those of the checked read.

**Test.** The case `s3-bad-cached-range-commits`, expected to fail.
