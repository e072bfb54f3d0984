# A CDXJ line that is not clean Unicode had no fields

**Found by** a later tester, a model. Filters dropped lines whose URL had a Latin-1 byte or half of a surrogate pair.

**Cause.** The JSON parser is strict, and its failure left the line with no fields.

**Fix.** Such bytes and escapes are replaced by U+FFFD, and the line is parsed again. Stored lines are still given unchanged.

**Test.** `tests/test_cdx_lines.py`.

**Cost.** None.

**A tester's try at this fix.** Mending lines of a megabyte passed `--memory`. Only lines of up to 64 KiB are mended; a filter on a longer one gets a 400, and so does JSON that would need over 128 Ki escapes (`tests/cases/http/bad_bytes_take_memory.py`).
