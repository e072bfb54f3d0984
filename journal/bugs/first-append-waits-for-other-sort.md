# The first append waited for other tables' sorts

Found by a tester, a model.

**How it showed.** At any `--memory`, the post that made a table waited for another table's sort, and got 503.

**Cause.** Only a small sort of a later night may go beside a long one, and a first append has no base.

**Fix.** Every append is sorted as a later night is. Letting any small first sort go beside would have changed the order of all small jobs.

**Test.** The case `appends/first_append_waits_for_other_sort`.

**Cost.** A large append that makes its table no longer packs its runs while it sorts. That was not timed.
