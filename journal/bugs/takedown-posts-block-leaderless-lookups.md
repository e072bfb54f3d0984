# Posted takedowns blocked look-ups while there was no leader

Found by a tester, a model.

**How it showed.** One client that retried a takedown made a node's look-ups get 503.

**Cause.** The request waited for a leader inside a look-up's turn.

**Fix.** That of [the lists of parts](part-lists-block-leaderless-lookups.md).

**Test.** The case `takedowns/takedown_posts_block_leaderless_lookups`.

**Cost.** One more call to the leader for each such request.
