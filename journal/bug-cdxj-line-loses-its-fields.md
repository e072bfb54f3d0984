# A CDXJ line that is not clean Unicode had no fields

**Found by** a later tester, a model. Filters dropped lines whose URL had a Latin-1 byte or half of a surrogate pair.

**Cause.** The JSON parser is strict, and its failure left the line with no fields.

**Fix.** Such bytes and escapes are replaced by U+FFFD, and the line is parsed again. Stored lines are still given unchanged.

**Test.** `tests/test_cdx_lines.py`.

**Cost.** None.
