# `collapse` on long lines was in no budget

**Found by** independent testing of 0.6.0, by a model. Four queries took a node of 64 MiB to 166.

**Cause.** Each `collapse` kept its last value, which may have a megabyte.

**Fix.** It keeps a keyed hash of 128 bits.

**Test.** `tests/cases/cdx/collapse_takes_memory.py`.

**Cost.** A hash for each line and `collapse`.
