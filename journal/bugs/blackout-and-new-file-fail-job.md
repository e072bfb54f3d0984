# A power cut and a new file failed a job

Found by a tester, a model, in release 0.8.0.

**How it showed.** After a power cut, every node's list of the job's files was empty, and a new walk found one more file.

**Cause.** Lists were not synced.

**Fix.** A list and its folders are synced before the node answers, for every kind of input.

**Test.** `input/blackout_and_new_file_fail_job`.

**Cost.** Up to three syncs for each list that a node stores. It was not timed.

**A fault of the case.** It later failed with the keys of the new file in the table. It cut the power once the job's phase was `sorting`, which it is from the start, while the files are still being listed.
A job whose list is not yet in the catalogue rightly lists again. The case now waits until a node opens an input file, and demands what it did.
