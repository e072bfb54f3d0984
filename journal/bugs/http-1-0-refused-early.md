# HTTP/1.0 was refused from 32 KiB on

**Found by** a later tester, a model. A look-up of 40,000 bytes got 505, though 64 KiB are promised.

**Cause.** A first write of half a piece began a stream.

**Fix.** A stream begins only past a whole piece.

**Test.** `tests/test_cdx_lines.py`.

**Cost.** None.
