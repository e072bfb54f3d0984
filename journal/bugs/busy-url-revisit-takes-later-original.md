# A busy URL's revisit takes a later original

Found by a tester, a model. **It is open.**

**How it showed.** If one URL has over 1 MiB of captures with different digests, `resolveRevisits` may give a revisit the status, type and `orig.*` of a later capture with its digest instead of the first, and pages may disagree with the whole answer.

**Cause, by the tester's reading.** src/http/cdx/cdx_scan.cpp:135, `remember` (c762dc13). Once the first original has been evicted, a later capture of the same URL is remembered in its place, and `needs_search` then sees no need to search.

**Fix.** None yet.

**Test.** The case `busy-url-revisit-takes-later-original`, which is expected to fail.
