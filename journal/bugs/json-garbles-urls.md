# URLs that are not ASCII reached cdx_toolkit garbled

**Found by** independent testing of 0.6.0, by a model. It read raw UTF-8 as Latin-1, and split lines at the byte 0x85.

**Cause.** pywb writes JSON in ASCII, and this server did not.

**Fix.** `json` and `cdxj` output is ASCII, and text says that it is UTF-8.

**Test.** `tests/cases/cdx/json_breaks_cdx_toolkit.py`, which decodes as that client does. The real client was not run again.

**Cost.** None.
