# A delete beside small posts stopped both

Found by a tester, a model.

**How it showed.** With four crawlers posting to a collection, one of the first ten deletes never got an answer, and the posts got 503.

**Cause.** That of [delete-behind-slow-append-stops-posts](delete-behind-slow-append-stops-posts.md). Every group of small posts is loading for a moment.

**Fix.** The same.

**Test.** The case `delete-beside-small-posts-stops-both`.

**Cost.** None.
