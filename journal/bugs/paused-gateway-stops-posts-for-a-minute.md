# A paused node stopped a table's posts for a minute

Found by a tester, a model.

**How it showed.** A node was paused while it took a large post, and all other writers of that table got 503.

**Cause.** The post held the table's queue until its patience ran out.

**Fix.** That of [the slow append](slow-large-append-stops-small-ones.md).

**Test.** The case `appends/paused_gateway_stops_posts_for_a_minute`.

**Cost.** None of its own.
