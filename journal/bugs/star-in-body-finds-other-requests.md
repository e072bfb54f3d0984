# A star in a body found other requests

Found by a tester, a model. **It is fixed.**

**How it showed.** A look-up of a POST with the body `q=*` gave the capture of `q=cats`.

**Cause.** The body was joined to the URL before wildcards were looked for.

**Fix.** The kind of match is settled from the URL alone, and `alt_url` has no wildcards.

**Test.** The case `star-in-body-finds-other-requests`, which shows the bug on 0.8.0.

**Cost.** None.
