# `sort` of very long keys needs a little more scratch than its input

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** 100 keys of 1 MB at `-S 24M` needed 5 to 10% more.

**Likely cause.** A merge [frees what it has read](bug-sort-scratch-exceeds-input.md) only every 4 MiB, and never a run's current block. No fix has been tried.

**Test.** The case `sort-long-keys-pass-scratch`, expected to fail.
