# A report lacked a repair that had ended

Found by a tester, a model, in release 0.8.0.

**How it showed.** While an unrelated node was paused, `job report` had none of a repair's bytes, and named no node as unknown.

**Cause.** A repair was taken as counted once its count had begun. That count waited for the paused node, and the report gave up waiting after a second.

**Fix.** A repair is uncounted until its count is stored, so a report then makes its own and waits for it. A count that loses a node is made again, so that peers tell what that node sent. The audits now hold every report, not only the first, to all bytes from before it.

**Test.** `jobs/report_misses_a_finished_repair`.

**Cost.** Such a report waits until the silent node answers or is given up.
