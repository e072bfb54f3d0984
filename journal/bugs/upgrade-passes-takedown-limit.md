# Upgrade passes takedown limit

Found by a tester, a model. **It is open.**

**How it showed.** If two views of one table have long takedowns under 0.8.0, then after the upgrade every further takedown on that table is refused.

**Cause, by the tester's reading.** `extend_takedowns_to_tables` (src/leader/tables/takedowns.cpp, 291affa8) adds up all views' lists on the table, which 0.8.0 limited view by view.

**Fix.** None yet. It came with giving a view's takedowns to its tables, whose bug was worse.

**Test.** The case `upgrade-passes-takedown-limit`, which is expected to fail.
