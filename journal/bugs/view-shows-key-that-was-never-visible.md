# A slow read of a view gave keys that were never visible

Found by a tester, a model.

**How it showed.** A prefix was taken down, and a key under it was appended afterwards. A slow reader of the view gave that key.

**Cause.** The reader got the takedowns in its first call, and each table's current version in a later one.

**Fix.** The first answer names the takedowns and each table's version, and pins those. The reader then opens exactly them, from its cache if that has them. The loop that looked at the tables again is gone. Their ranges are not in the first answer, since those of 32 large tables would not fit a message.

**Test.** The case `takedowns/view_shows_key_that_was_never_visible`.

**Cost.** New fields in two messages, so a new client needs a new leader to read a view. While any view exists, making a table recalls the read leases too.
