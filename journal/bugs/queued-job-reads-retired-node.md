# A queued job read a node that had been retired

**Found by** independent testing of 0.6.0, by a model. The node's files had been copied to another, so the table had their keys twice.

**Cause.** The nodes were fixed at submission, but files are listed at the start.

**Fix.** If retirements have changed when a `--local` job starts, its nodes are chosen again, among all that the cluster then has. They are not chosen again merely because a node was added: it may have no files yet, which would fail the job.
The start is written to the catalogue, so that a later leader does not choose once more. A job that has begun keeps its nodes, and fails if one is then stopped.

**Test.** `tests/cases/jobs/queued_job_ignores_retirement.py`.

**Cost.** One more write to the catalogue for a `--local` job that has no base.

**A tester's try at this fix.** Leaving added nodes out lost the keys of files that had moved to one while the job was queued. The nodes are now always chosen at the start, so an added node with no files fails the job, as it does one that is submitted later (`tests/cases/jobs/queued_job_misses_added_node.py`).
