# A power cut and a new file failed a job

Found by a tester, a model, in release 0.8.0.

**How it showed.** After a power cut, every node's list of the job's files was empty, and a new walk found one more file.

**Cause.** Lists were not synced.

**Fix.** A list and its folders are synced before the node answers, for every kind of input.

**Test.** `power/blackout_and_new_file_fail_job`.

**Cost.** Up to three syncs for each list that a node stores. It was not timed.

**Still open.** In one full run on a busy machine, the job committed all its keys and those of the later file too. One list was still a draft, so the power may have failed before the listing was settled; that is not confirmed.
