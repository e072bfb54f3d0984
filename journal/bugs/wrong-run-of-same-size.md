# A wrong run of the right size is served

Found by a later tester, a model, as what [this fix](file-is-trusted-by-its-name.md) leaves.

**How it showed.** Two tables' keys differed only in a date, and the wrong job's run was put back. `verify` exited 0. After one more machine was lost, 6 of 20 bounded reads were wrong with exit 0.

**Cause.** A source knew its runs only by the sum of their sizes.

**The fix.** A run ends with a digest of its blocks' checksums, and its source's file has those of all its runs. They are compared at the start, at each opening and in each check.
Runs of 0.6.0 and before have none. A check unpacks those and compares their keys with the source's totals, and a reader's first request after a start waits for such a check.

**A bug of the fix.** Kept hashes took a source's last run for its dropped hashes, which lie in the same section as the digest. `test_sifted_nights.py` showed it, and they now tell the two apart.

**Rejected.** The footer's checksum covers only offsets and counts, which were equal here. Sampling blocks misses two nights that differ in one key.

**Tests.** The case `wrong-run-of-same-size`; `ARunOfTheSameSizeIsNotTakenForAnother` and `RunsWithoutDigestsAreHeldToTheTotalsOfTheirSource` in `store_content_test.cpp`.

**Cost.** 56 bytes in each run, and two small reads when it is opened. A starting node opens its runs. Nothing was timed.
