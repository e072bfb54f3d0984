# No rebalance under appends

Found by a tester, a model. **It is open.**

**How it showed.** An empty node gets next to nothing of a table that takes steady appends.

**Cause, by the tester's reading.** src/job/copies/rebalancer.cpp:30 and :82 give a move up once its version's job is in use or gone (src/leader/tables/table_manager.cpp:53), and each append replaces that version. By reading.

**Fix.** None yet.

**Test.** The case `no-rebalance-under-appends`, which is expected to fail.
