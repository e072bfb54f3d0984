# A lasting refusal of a post was a 503

Found by a tester, a model.

**How it showed.** A post to `/outback` of a table with repeated lines got 503 and `Retry-After`, though no retry could work.

**Cause.** A job's record had only the text of its error.

**Fix.** It has the kind too, so the post gets 409, and the node runs that merge only once.

**Test.** The case `appends/lasting_refusal_of_post_is_503`.

**Cost.** A new field in the records of failed jobs.
