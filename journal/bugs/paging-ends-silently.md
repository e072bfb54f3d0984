# cdx_toolkit ended early, with no error

**Found by** a tester (a model), also with the real client: 15,000 of 45,000 captures, after a cut line under a filter, or after later nights dropped the version.

**Cause.** Its `get_for_iter` takes any 400 for the end, and any 404 for an empty page. The server gave 400 for trouble in the data, and turned a missing table into 400 on purpose.

**Fix.** With `page`, those two statuses mean just what the client takes them for. Other refusals are 422, and a missing table or version is 410. Its `myrequests_get` raises on both.

**Test.** The cases `dropped-version-ends-paging-silently` and `odd-line-ends-cdx-toolkit-early`, and `tests/test_cdx_lines.py`. Three expected statuses in `tests/test_cdx.py` changed with the fix. The real client was run too, and raises.

**Cost.** Programs that page see new statuses for errors.

**Left as it is.** An unknown parameter gets the 400 that is promised, so with one the client finds nothing.
