# Ten columns pass for eleven

Found by a tester, a model. **It is open.**

**How it showed.** A CDX line of 10 columns with the file `2020 crawl.warc.gz` is answered with offset 2020 and file `crawl.warc.gz`.

**Cause, by the tester's reading.** `find_layout` (src/cdx/cdx_columns.cpp:66) goes by the number of words, and the line fits the layout of 11 (by reading).

**Fix.** None is possible. The tail `- - 333 2020 crawl.warc.gz` has two histories. In one, an indexer of 10 columns wrote offset 333 and the file `2020 crawl.warc.gz`. In the other, an indexer of 11 wrote length 333, offset 2020 and the file `crawl.warc.gz`.
Without a header line the input has the same bytes in both, and the second demands the answer that the first forbids. Every line of 11 columns can be read in both ways, so to refuse when in doubt is to refuse the usual format.
A header could tell them apart for the files that have one, but a table keeps none and mixes the lines of many files. With 9 columns the line fits no layout, and its fields are refused as unknown.

**Test.** The case `ten-columns-pass-for-eleven`, which is expected to fail.
