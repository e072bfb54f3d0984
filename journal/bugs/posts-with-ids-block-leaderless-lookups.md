# Posts with ids blocked look-ups without a leader

Found by a tester, a model. **It is fixed.**

**How it showed.** Ten crawlers that retried appends with request ids used up a node's connections.

**Cause.** The fix of [slow repeats](slow-repeat-of-large-append-is-doubled.md) looks an id up first. That wait for a leader came before the request took its place, so no limit counted it.

**Fix.** The request takes its place first. The wait still outlasts a client that has left, by up to a minute.

**Test.** The case `posts-with-ids-block-leaderless-lookups`, which failed after that earlier fix.

**Cost.** None.
