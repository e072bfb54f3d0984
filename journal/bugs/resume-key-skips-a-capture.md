# A resume key skipped a capture

**Found by** independent testing of 0.6.0, by a model. The key fell between two captures of one second, and the next version lacked the first.

**Cause.** It counted lines from the start of that second.

**Fix.** It spells out the next line. Of a line over 1 KiB it has the start and a checksum, and if that line is gone the query gets a 400, since its place cannot be known.

**Test.** `tests/cases/cdx/resume_key_skips_a_capture.py`, and `tests/test_cdx_lines.py`.

**Cost.** Keys are longer.

**A tester's try at this fix.** Keys of 0.6.0 repeated lines, so the new ones have a mark, and old ones get a 400.
