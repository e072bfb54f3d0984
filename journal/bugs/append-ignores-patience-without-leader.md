# An append ignored its patience while there was no leader

Found by a tester, a model.

**How it showed.** `append --patience 10m` gave up after 30 s, and said that it might yet take effect, though it had sent nothing.

**Cause.** It asked for its ticket with the default patience.

**Fix.** The first calls get the user's patience, and only a post that was sent is said to be in doubt.

**Test.** The case `appends/append_ignores_patience_without_leader`.

**Cost.** None.
