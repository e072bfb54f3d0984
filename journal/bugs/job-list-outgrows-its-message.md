# The list of jobs could outgrow its message

Found by reading the code. It was not shown on a running cluster.

**How it would show.** `job list`, `/v1/jobs` and `/metrics` fail once the kept records pass 64 MiB. That takes a `--memory` of over 4G, and about 16,000 jobs with the longest patterns, or several hundred thousand plain ones.

**Cause.** The records' limit grew with `--memory`, and the list is one message.

**Fix.** Ended jobs' records take at most 64 MiB of memory, which is under 32 MiB in the list.

**Test.** `HoweverMuchMemoryThereIsTheRecordsFitOneMessage`.

**Cost.** A `--memory` above 2G keeps no more records than 2G does: about 48,000.
