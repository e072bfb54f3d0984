# A delete behind a job left its captures

Found by a tester, a model. **It is fixed.**

**How it showed.** The delete committed after a `submit`, and both captures were still served.

**Cause.** It found the stored lines on arrival, and removed those bytes from a later version.

**Fix.** It takes its place in the table's queue, waits for the jobs ahead, and only then finds the lines. Guarding the merge with `--if-version` was considered, but steady appends would have refused it for ever.

**Test.** The case `delete-behind-job-leaves-capture`, which shows the bug on 0.8.0.

**Cost.** Each line is looked up twice, once so that a bad or idle request makes no job, and the open jobs are listed twice. Later jobs of the table wait during the second look-up.
