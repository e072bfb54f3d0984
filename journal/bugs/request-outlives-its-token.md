# HTTP requests went on after their token had ended

**How it showed.** Found by a later tester (a model). An upload that began with the old token replaced a table after `rotate --finish` had returned, and a read went on to its end.

**Cause.** The token was checked only with the request's head.

**Fix.** It is checked again with each piece of a body and of a long response, and the connection is closed once it has ended.

**Tests.** `tests/cases/tokens/upload_outlives_rotate_finish.py`.

**Cost.** Three to six `stat` calls for each piece. Not timed.
