# Lists of jobs over HTTP were in no budget

**Found by** independent testing of 0.6.0, by a model. 56 clients that listed 1,400 jobs took a node of 64 MiB to 139.

**Cause.** Each request held the reply, a JSON tree and its text.

**Fix.** A node makes two lists at a time, of jobs, tables, versions, takedowns, nodes, a report or metrics. A long one waits for its client on the disk. The peak in that case is now 24 MiB.

**Test.** `tests/cases/http/job_lists_take_memory.py`.

**Cost.** A list can wait for others, and gets 503 after 10 s.
