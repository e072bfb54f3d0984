# A delete held posts behind other tables' jobs

Found by a tester, a model.

**How it showed.** One `/delete` stopped all posts to its collection while three jobs of other tables ran.

**Cause.** The delete is a merge of normal priority, so it waited for a place, and the posts waited behind it.

**Fix.** A job is as urgent as the appends that wait on its table.

**Test.** The case `appends/delete_holds_posts_behind_other_tables`.

**Cost.** Any job of a table with waiting appends may take the place that is kept for urgent ones.
