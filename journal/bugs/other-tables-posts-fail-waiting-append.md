# Other tables' posts failed a waiting append

Found by a tester, a model.

**How it showed.** `append --patience 1h` waited out a long job, and then failed with "may have taken effect".

**Cause.** Its ticket had grown older than the kept ids, which count over all tables.

**Fix.** A waiting writer renews its ticket every minute. An accepted job needs none, since the queue ends it as soon as another job commits one of its posts.

**Test.** The case `appends/other_tables_posts_fail_waiting_append`.

**Cost.** None.
