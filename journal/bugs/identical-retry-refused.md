# An identical retry was refused

**Found by** independent testing of 0.6.0, by a model. A retry with `If-Match` got 412 or 409, and one of a `--local` job was refused after a node had been retired. Both advised another id, which doubles a merge.

**Cause.** The retry was first translated by today's table or cluster, and then compared with the first job.

**Fix.** The job's record keeps `--nodes` and the headers as they were typed, and the request id is looked up before any condition is judged. A refusal now says if the first job has committed.

**Test.** `tests/cases/jobs/conditional_retry_refused.py`, `tests/cases/jobs/retry_refused_after_drain.py`, and `tests/test_conditions.py`.

**Cost.** A conditional upload with a request id learns of a 412 only after its body has been sent.

**A tester's try at this fix.** A job of 0.6.0 has no stored `--nodes`, and so passed for a request on all nodes; it is now compared by its set of nodes alone. A stale tag with a new request id got 202 behind another job; conditions are now judged on arrival (`tests/test_conditions.py`).
