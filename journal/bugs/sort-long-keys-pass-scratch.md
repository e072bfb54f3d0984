# `sort` of very long keys needs a little more scratch than its input

Found by a tester, a model, that tried the fixes.

**How it showed.** 100 keys of 1 MB at `-S 24M` needed 5 to 10% more.

**Cause.** A merge [freed what it had read](sort-scratch-exceeds-input.md) only every 4 MiB, and never a run's current block.

**Fix.** It frees the current block too, which its cursor has in memory, and looks every 32 KiB for each run, before it writes. Long keys make merges narrow, so each such key is freed before it is written again.

**Cost.** More system calls in narrow merges before the last. Not timed.

**Test.** The case `sort-long-keys-pass-scratch`.
