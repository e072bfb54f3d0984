# Posts with ids block leaderless lookups

Found by a tester, a model. **It is open.**

**How it showed.** While there is no leader, a few crawlers that retry HTTP appends with request ids use up a node's connections, so it answers no look-up of any table. It came with a fix since 0.8.0.

**Cause, by the tester's reading.** `append_body` (src/http/append_routes.cpp:23) makes its `OpenPost` before it takes a turn or a polling place. With an id, the constructor (src/client/open_post.cpp:19) waits up to 60 s for a leader, with no `check`. So the wait counts towards no limit and outlives its client, and such waits fill all of the node's connections (one for each MiB of `--memory`, up to 1,024).

**Fix.** None yet.

**Test.** The case `posts-with-ids-block-leaderless-lookups`, which is expected to fail.
