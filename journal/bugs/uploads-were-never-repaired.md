# An accepted upload could have one copy, and was never repaired

**How it showed.** Found by independent testing of 0.6.0 (a model). A machine was lost while an upload arrived, and the 202 came with a third of its chunks on one machine. A machine that was lost while
the job waited was drained as "safe". Either way, one more lost machine failed the job.

**Cause.** Only `load` asked the leader whether each chunk still had two copies, and only chunks with a dataset's name were repaired. The same held for removal lists, and for a dataset that was removed
or replaced while a job waited for it.

**Fix.** The leader lists the nodes' files before it accepts a job with an upload, not after, and answers with the chunks that lack a copy. The client copies those, by the loop that `load` uses. From
then until its verdict, all that a job was given has a repairer like a table's.

**Tests.** The cases `uploads/upload-accepted-with-one-copy` and `copies/queued-upload-not-repaired`, and `tests/test_repair.py` for lists and removed datasets.

**Cost.** An upload's answer waits for every node that is up, so a silent one delays it until it is given up. The job's start already waited for that. Repairs count as the job's `load` bytes. `Accepted` has a new field.
