# `job status` does not say why a fourth job waits

Found by a later tester, a model. **It is open.**

**How it showed.** Three long jobs ran, and a fourth for another table was `queued`, with `phase` and `waiting_for` empty.

**Likely cause.** `JobQueue::view` explains only a job ahead on the same table, and not the limit in `start_jobs`.

**Test.** The case `queued-job-names-no-cause`, which is expected to fail.
