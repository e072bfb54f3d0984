# A job that is refused after its upload frees its request id

Found by a tester, a model.

**How it showed.** A merge failed across a rollback, and its retry with the same id committed onto the rolled-back table (3 of 3).

**Cause.** `JobQueue::accept` throws before it stores the record with its spec. The loading record that is then failed has no request id.

**Fix.** Whatever refuses the job of a whole upload now fails its record with the spec: a rollback, `--if-version`, a dataset that is gone, or the leader's memory.
An upload whose stored chunks or base were lost counts as broken off, and still frees its id.

**Test.** The case `failed-upload-job-frees-its-request-id`.
