# A revisit had another original on a page

Found by a tester, a model.

**How it showed.** Where captures with different statuses share a digest, as empty bodies do, a revisit got one status in a long query and another on its page. A filter then kept it in only one of them.

**Cause.** The original was the first capture with that digest that the resolver still knew, which depended on where the scan began.

**Fix.** It is the first such capture of the revisit's own URL, or else of the nearest URL before it that has one. A query for one URL keeps pywb's answer. The very first in the query's scope would need each page to read all lines before it.

One gap is left, by reading. If two originals of one URL have over 1 MiB of that URL's other digests between them, the first is forgotten and the second is used, while a search would find the first.

**Test.** The case `revisit-differs-between-pages`, and `tests/test_cdx_lines.py`.

**Cost.** A search for far originals no longer stops once it has one for each. In a query over several URLs, the original may be another than pywb's, with the same digest.
