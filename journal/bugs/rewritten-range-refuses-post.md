# A post was refused for repeated lines that its table did not have

Found by a tester, a model.

**How it showed.** An `/outback` post that repeated one stored line got a 409, "table has repeated lines", if a holder flattened the changed range before the commit. With long lines every retry got it too. With usual ones, 1 of 131 posts did.

**Cause.** Flattening drops a delta's parent. The tally then took the range for one that was sorted anew and had no key from the base, so the repeat counted as added, and a line of the base as removed. The guard that keeps an append from removing copies acted on that count. `merge -u` reported the same wrong counts, which is probably what [seed 12](merge-counts-dropped-input-as-changed.md) showed.

**Fix.** A flattened segment says how many of its keys were its parent's, in the field that a range which is sorted anew already fills. To skip the guard where counts are only a limit would have let the right to append remove copies.

**Test.** The case `rewritten-range-refuses-post`.

**Cost.** A few bytes in a segment's metadata.
