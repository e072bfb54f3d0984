# A dead link to the leader broke slow downloads and posts

Found by a tester, a model.

**How it showed.** A download of 45 s from a table that took an append stopped before its end, and a post got 503.

**Cause.** The client inside a node took no relays, so neither its pins nor its posts reached the leader.

**Fix.** [Its calls to the leader are relayed](dead-link-fails-spread-lookups.md).

**Test.** The case `dead-link-cuts-slow-download`.

**Cost.** As there.
