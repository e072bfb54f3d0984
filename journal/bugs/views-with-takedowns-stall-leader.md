# Many views with takedowns stalled the leader

Found by a tester, a model.

**How it showed.** With 2,500 views that each had a takedown, a post took 17 s, and `/metrics` found no leader.

**Cause.** Each status parsed and sorted all views once for each name with a takedown.

**Fix.** The views are kept parsed and are passed once, and equal sets of tables are weighed once. A change of a view is no longer answered with the whole list.

**Test.** The case `takedowns/views_with_takedowns_stall_leader`.

**Cost.** A view takes some hundred bytes more of the leader's memory.
