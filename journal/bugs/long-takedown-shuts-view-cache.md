# A long takedown shut other tables out of the cache

Found by a tester, a model.

**How it showed.** After a long takedown on one table, all look-ups of another went to the leader, and its appends got 503.

**Cause.** Long lists and outlines shared the room that decides whether another table is cached.

**Fix.** They are counted apart.

**Test.** The case `takedowns/long_takedown_shuts_view_cache`.

**Cost.** The cache may borrow more of the spill buffers' memory.
