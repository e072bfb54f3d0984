# `job status` does not say why a fourth job waits

Found by a later tester, a model.

**How it showed.** Three long jobs ran, and a fourth for another table was `queued`, with `phase` and `waiting_for` empty.

**Cause.** `JobQueue::view` explained only a job ahead on the same table, and not the limit in `start_jobs`.

**Fix.** Its phase says that it waits for a place. That cost nothing.

**Test.** The case `queued-job-names-no-cause`.
