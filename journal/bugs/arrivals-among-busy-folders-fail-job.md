# Folders that arrive among busy ones fail a running job

Left by [an earlier fix](arriving-folder-with-marker-fails-job.md), and shown by a tester, a model.

**How it showed.** 100 folders were renamed into place and marked, while 100 of the job's own got a marker too. The job failed with "input is missing or has changed".

**Cause.** One XOR of 64 bits gives 64 equations, so only 54 suspects could be told apart.

**Fix.** Each file goes into one of 32 such words, by its hash. That tells about 1,200 suspects apart, and costs a file no more work.

**Limit.** Telling any set of late folders from old ones takes a bit for each, so no listing of fixed size can do it for all. Beyond that number the job fails, and can be submitted again. The case `thousands-of-busy-folders-fail-job` shows it, and is expected to fail.
With n folders whose times look alike, any of their 2^n subsets can be the listed one, and the bound allows a fixed number of bits. More words would only move the limit.

**Tests.** The case `arrivals-among-busy-folders-fail-job`; `src/input/awkward_input_test.cpp`, with 1,000 folders.

**Cost.** 250 more bytes a listing.
