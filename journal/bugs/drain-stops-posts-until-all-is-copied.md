# Drain stops posts until all is copied

Found by a tester, a model. **It is open.**

**How it showed.** `cluster drain` of a sound node stops all appends to a large table until that node's whole share of it is copied.

**Cause, by the tester's reading.** src/job/planning/update_plan.cpp:294-296 and src/job/scheduling/scheduler_updates.cpp:64-67,119-135. Copies on a drained node do not count, and a commit needs two of every range, even of those that the post does not touch. By reading.

**Fix.** None yet.

**Test.** The case `drain-stops-posts-until-all-is-copied`, which is expected to fail.
