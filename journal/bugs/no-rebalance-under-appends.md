# No rebalance under appends

Found by a tester, a model. **It is open.**

**How it showed.** An empty node gets next to nothing of a table that takes steady appends.

**Cause, by the tester's reading.** src/job/copies/rebalancer.cpp:30 and :82 give a move up once its version's job is in use or gone (src/leader/tables/table_manager.cpp:53), and each append replaces that version. By reading.

**Fix.** None yet. Keeping the move's version until its copy has ended, as [repairs now do](drain-stops-posts-until-all-is-copied.md), would move only the ranges that no post touches meanwhile, and posts of random URLs touch all. The new deltas
would stay on the old holder. So a move must also steer the range's next append to the new holder, as a drain does, and give up the old copy only after that. This was thought through, and not built.

**Test.** The case `no-rebalance-under-appends`, which is expected to fail.
