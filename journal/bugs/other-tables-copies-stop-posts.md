# Other tables' copies stopped posts

Found by a tester, a model.

**How it showed.** While a node that held several tables was drained, posts to another table got 503 after a minute, although that node held nothing of it.

**Cause.** Each version orders three repairs a node. They shared a pool of threads with a post's copy and its check of the base, and went ahead of those.

**Fix.** Repairs have a pool of their own, so uploads, loads, `verify` and later nights' checks no longer queue behind them. A repair that an append waits for runs with the jobs' copies.
Keeping one thread of the old pool from repairs was rejected by reading: that thread is what lets a repair pass those to a hung machine.

**Test.** The case `other-tables-copies-stop-posts`.

**Cost.** During a repair a node may have twice as many copies under way. Repairs and mirrors that are already queued now share the link, where repairs went first.
