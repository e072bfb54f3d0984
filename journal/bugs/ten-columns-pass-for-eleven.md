# Ten columns pass for eleven

Found by a tester, a model. **It is open.**

**How it showed.** A CDX line of 10 columns with the file `2020 crawl.warc.gz` is answered with offset 2020 and file `crawl.warc.gz`.

**Cause, by the tester's reading.** `find_layout` (src/http/cdx/cdx_columns.cpp:66) goes by the number of words, and the line fits the layout of 11 (by reading).

**Fix.** None yet.

**Test.** The case `ten-columns-pass-for-eleven`, which is expected to fail.
