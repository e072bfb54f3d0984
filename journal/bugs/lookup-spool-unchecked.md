# A look-up's answer passed through the disk unchecked

**Found by** a later tester, a model. A bit that flipped while the answer waited for a slow client gave a wrong key, with status 200.

**Cause.** The temporary file had no checksums.

**Fix.** `ResponseSpool` keeps one for each piece, and the answer breaks off at a wrong one. The keys that an HTTP job removes now stay in memory.

**Test.** `test_an_answer_that_the_disk_changes_breaks_off` in `tests/test_http_limits.py`.

**Cost.** A checksum of each such answer.
