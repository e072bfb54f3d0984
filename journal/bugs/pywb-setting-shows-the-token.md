# The manual's settings for pywb showed the token

Found by a tester, a model. **It is fixed.**

**How it showed.** pywb prints a collection's settings on its error pages, and a `cdx+` address in its listings.

**Cause.** The manual put the token into those addresses.

**Fix.** The manual now gives addresses without a password, and puts the token into `~/.netrc`. pywb's source makes its index requests through a plain `requests` session, which reads that file; pywb itself was not run for this. The changelog tells users to replace their token.

**Test.** The case `pywb-setting-shows-the-token`, which shows the bug on 0.8.0.

**Cost.** None.
