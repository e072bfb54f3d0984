# Every `/outback` delete listed all jobs

Found by a tester, a model, who saw 383 MiB at 17,000 jobs, and once a cluster with no leader.

**How it showed.** After 300 other jobs with long patterns, one delete sent 1.9 MB between nodes in place of 52 KB. Each delete is itself a job, so a series of them took quadratic time, on the leader's one thread. The loss of the leader was not reproduced.

**Cause.** A delete or a correction waits for its table's earlier jobs. To learn those, it asked twice for the list that `job list` shows.

**Fix.** The request can name a table, and the leader then goes through only its open jobs. An older leader ignores the name, and the node still sifts the answer.

**Test.** The case `delete-lists-all-jobs`.

**Cost.** A new field in a request.
