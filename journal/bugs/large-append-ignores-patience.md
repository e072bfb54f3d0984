# A large append ignored its patience

Found by a tester, a model.

**How it showed.** `append --patience 5s` of over 1 MiB waited for its table's job without limit.

**Cause.** The wait for its verdict had no deadline.

**Fix.** Once the patience has run out and its job is still waiting, the client cancels that, and says that nothing was appended. A merge that is at work may finish, or a long one could never commit.

**Test.** The case `appends/large_append_ignores_patience`.

**Cost.** None.
