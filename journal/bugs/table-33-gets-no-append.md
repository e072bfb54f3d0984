# The 33rd table got no append

Found by a tester, a model.

**How it showed.** While 32 tables each got a post every few seconds, every append to a further one was refused.

**Cause.** Each table's queue owned one of 32 threads, and kept it until it had been idle for 5 s.

**Fix.** The threads take one group of each queue in turn. If 32 tables' groups all wait for jobs, further tables still wait with them.

**Test.** The case `appends/table_33_gets_no_append`.

**Cost.** None.
