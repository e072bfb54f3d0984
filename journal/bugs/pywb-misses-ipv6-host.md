# pywb found no captures of an IPv6 address

**Found by** a tester (a model), who compared pywb's answers from the server with those from a file.

**Cause.** pywb fills in `alt_url` for every request, and its HTTP library escapes the brackets. The host was then cut at its first colon.

**Fix.** Escaped brackets around a host count as brackets. From the same comparison: a host that is one number is decimal and keeps its low 32 bits, as in the `surt` library; a form may end in VT or FF; and an `alt_url` that comes with a `matchType` has no wildcard, since pywb's `CDXQuery` has taken that off.

**Test.** The case `pywb-misses-ipv6-host`, `surt_test.cpp` and `tests/test_cdx_lines.py`.

**Cost.** None.

**Left as it is.** A form with both a line end and the literal text `%20` or `%09` is missed: the request does not tell which escapes the key kept.
