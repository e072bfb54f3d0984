# Ids outlast their ten minutes

Found by a tester, a model. **It is open.**

**How it showed.** On a cluster with few appends, a request id stays taken after its ten minutes, so a later append that uses it again is refused.

**Cause, by the tester's reading.** Records go only 64 at a time (src/leader/jobs/append_log.cpp:93-94), and `find` (line 47) does not look at their age.

**Fix.** None yet.

**Test.** The case `ids-outlast-their-ten-minutes`, which is expected to fail.
