# Odd CDX lines stopped rewrites of sound files

Found by a tester, a model, in release 0.8.0.

**How it showed.** With a long redirect in one line of 200, holders logged `compaction_failed`, "a block of keys does not parse", and removed keys stayed on disk.

**Cause.** To choose a model, a rewrite packs keys from eight places. They shared blocks, so an LCP could exceed the key before it. The builder reads a block back if a tail packs badly, and refused it.

**Fix.** Each place ends its block. No fallback was added for a failed estimate, since what is left to fail is the reading of the file, which the rewrite needs too.

**Test.** `tests/cases/nights/odd_cdx_lines_stop_rewrites.py`.

**Cost.** None.
