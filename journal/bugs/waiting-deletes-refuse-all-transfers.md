# Waiting deletes refuse all transfers

Found by a tester, a model. **It is open.**

**How it showed.** At the least `--memory`, two `/delete` requests that wait for a job make their node refuse other tables' transfers with 503.

**Cause, by the tester's reading.** `delete_captures` keeps a transfer's turn while it waits.

**Fix.** None yet.

**Test.** The case `waiting-deletes-refuse-all-transfers`, which is expected to fail.
