# After an upgrade, later nights kept what an earlier release had misread

**Found by** a later tester, a model. 0.4.0 sorted a gzip file with an unusual header as raw bytes. After the upgrade, every night reused that file's wrong keys, and differed from `--from-scratch`.

**Cause.** A version's list of files had digests of their bytes, but did not say by which rules they had been read.

**Fix.** The list records `kReadingRules`, and neither a job nor a `load` reuses one with another number. That also heals tables that 0.6.0 gave blended, doubled or missing keys, as far as their input still exists.
Kept hashes need no such number, since a sifted night reads all of its input. A dataset keeps its lines until it is loaded again.

**Test.** `test_deltas_and_tight_copies_open_whole_and_bear_the_next_nights`, which used to demand reuse on the first night, and now demands it on the second.

**Cost.** The first `submit` of each table after the upgrade reads all of its input and compares keys, and the first `load` of a dataset sends all of it.
