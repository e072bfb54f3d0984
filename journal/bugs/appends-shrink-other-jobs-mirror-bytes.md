# Appends took bytes out of another job's report

Found by a tester, a model, in release 0.8.0.

**How it showed.** A night reported 7.8 MB for a mirror of 11.0 MB, if 40 appends came meanwhile.

**Cause.** A node dropped a job's account 32 jobs after its verdict, and the leader takes the larger of two counts.

**Fix.** An old account keeps its sums while the node has any file of the job, which covers later repairs and moves. Its counts by peer are dropped as before, since they grow with the cluster. The leader's own commands for a mirror are still dropped if 256 jobs pass before they are stored.

**Test.** `appends/appends_shrink_other_jobs_mirror_bytes`.

**Cost.** One account in memory for each job that has files on the node.
