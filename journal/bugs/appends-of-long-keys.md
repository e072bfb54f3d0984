# Appends of long keys could pass the least memory

Found by [a check of release 0.8.0](../checking-reads-and-appends.md), by a model. **It is open.**

**How it showed.** Twelve large appends of keys of 900 KB at once took 77 MiB of 64, and after some savings 55 to 67.

**Cause.** By reading, flattening a range holds copies of its keys that no budget counts.

**Fix.** None. After the fixes since 0.8.0 the case held in 7 runs of 7 on a busy machine, with peaks of 41 to 49 MiB. A later run peaked at 45 MiB, and five rounds of twelve merges and appends at once, of keys of up to 1,040,000 bytes, at 43. What lowered them was not found, so its mark stays.

**Test.** The case `appends-of-long-keys`, which can miss.
