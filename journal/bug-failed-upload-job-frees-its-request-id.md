# A job that is refused after its upload frees its request id

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** A merge failed across a rollback, and its retry with the same id committed onto the rolled-back table (3 of 3).

**Cause.** `JobQueue::accept` throws before it stores the record with its spec. The loading record that is then failed has no request id.

**Test.** The case `failed-upload-job-frees-its-request-id`, expected to fail.
