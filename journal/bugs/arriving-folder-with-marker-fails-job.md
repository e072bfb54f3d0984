# A folder that is renamed into place and then marked fails a running job

Found by a later tester, a model, as what [this fix](arriving-folder-fails-a-job.md) leaves.

**How it showed.** The job failed with "input is missing or has changed", though none of its files had.

**Cause.** A folder counts as a late arrival only if its time of modification is old, and a new entry sets that time.

**Fix.** No time can tell such a folder from an old one with a new entry, so the node solves for it. A listing carries the XOR of its files' hashes. The suspects are the folders, links and files that
have changed since the listing began, in a folder that has too. Gaussian elimination finds those that make up the difference, and the fingerprint proves the answer. That also finds a file which came while its folder was being listed.

**Left.** 54 suspects are tried one by one, folders first, and the rest only together. [A later fix](arrivals-among-busy-folders-fail-job.md) raises that number.

**Tests.** The cases `arriving-folder-with-marker-fails-job` and `many-arriving-folders-fail-job`; `src/input/awkward_input_test.cpp`.

**Cost.** 20 bytes a listing, and a look at each file's folders before a job would fail.
