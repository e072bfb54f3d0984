# A first night committed on files that nobody had read back

Found by a tester, a model, in release 0.8.0.

**How it showed.** With `--mirror never`, a node made 3.5 MB of segments and read none of them from its disk. No loss was staged.

**Cause.** Owners stored their segments without the read-back that every other copy gets, and origins only synced their runs.

**Fix.** Both are read from the disk against their checksums before they count. At first that left runs in the page cache which had been written past it, as `tests/test_page_cache.py` showed, so those are dropped again.

**Test.** `tests/cases/copies/own_segment_not_read_back.py`.

**Cost.** A first night reads its segments and runs once more before it commits.
