# `dns:` records of Java indexers, and some hosts, were not found

**Found by** the manual's own account of its limits, and reproduced. Such a query gave no lines, with status 200.

**Cause.** Java indexers key a DNS record by its host, `www` included. Host names were put in lower case, but not normalised.

**Fix.** A `dns:` URL that has no line is tried under the Java key, for lines whose URL starts with `dns:`. utf8proc normalises hosts; its NFKC with case folding stands in for RFC 3491, from which it differs for letters that are newer than Unicode 3.2.

**Test.** `tests/test_cdx_lines.py`, and `src/cdx/surt_test.cpp`.

**Cost.** A new library, linked statically.

**A tester's try at this fix.** Folding `ß` gave another site's captures for a host that 0.6.0 found. The folded name is now tried only if the table lacks the host as browsers write it.
