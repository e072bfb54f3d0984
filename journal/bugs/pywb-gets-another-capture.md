# pywb was given another capture than it asked for

**Found by** independent testing of 0.6.0, by a model. A form with a line break or a trailing space was not found, a timestamp of 17 digits got a 400, and pywb then fell back on a fuzzy query.

**Cause.** pywb's key drops raw white space, but its request has that escaped. Timestamps were held to 14 digits, and URLs to 16 KiB.

**Fix.** If no line has the key of `alt_url`, it is tried without those escapes. Dropping them always would lose JSON bodies, whose keys keep `%0A`. Timestamps may have 17 digits, and `alt_url` may fill the request.

**Test.** `tests/cases/cdx/pywb_replays_wrong_capture.py`, and `tests/test_cdx_lines.py`. They send what pywb sent; pywb itself was not run again.

**Cost.** Such a query opens the table twice.

**A tester's try at this fix.** Milliseconds were taken but not compared rightly in `from` and `closest`. They are now.
