# A dead disk failed a `--local` job without waiting

Found by a tester, a model.

**How it showed.** A node's data disk gave I/O errors, and a `--local` job failed after 4 s, whatever `--patience` said. For a node that is down, it waits.

**Cause.** The node was still given its sort, and six failures of one piece of work fail the job.

**Fix.** A node whose disk has failed gets no such sort. The job names it and waits, as for a disk that hangs.

**Test.** The case `dead-disk-fails-local-job-at-once`. A disk that dies during the exchange was not tried.
