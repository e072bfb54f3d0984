# A node that could open no file for a second failed a shared job

Found by a tester, a model.

**How it showed.** One node ran out of descriptors just after its sort, and the job failed with "Too many open files".

**Cause.** The leader asked the node to sync its runs, and asked again every 100 ms. The sixth failure failed the job. A second way showed only once that was mended, in about one run of five: if the node had not yet opened its runs, each pull from it failed, and the sixth of one range failed the job.

**Fix.** A sync that fails for a reason other than the disk is tried again after 0.5 s, then twice as long each time up to 32 s, for the job's patience. If it keeps failing, recovery files take the place of those runs, as they do for a sync that hangs. An origin that fails a range twice has its share sorted by others, as one with a full disk does. `ENFILE` and `ENOMEM` take the same path.

**Test.** The cases `lack-of-descriptors-fails-job` and `lasting-lack-of-descriptors-fails-job`.

**Cost.** If more than a quarter of the nodes stay short, the job fails only after `--patience`.
