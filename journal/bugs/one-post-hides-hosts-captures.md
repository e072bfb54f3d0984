# One post hid a host's other captures

Found by a tester, a model. **It is fixed.**

**How it showed.** After one page of a host with `ß` was posted, look-ups of the pages that pywb had indexed found nothing.

**Cause.** pywb's key was tried only if the table had no line at all of the usual key's host.

**Fix.** It is tried if the table has no line of what was asked for. A URL that is stored under both keys still gives only the usual one.

**Test.** The case `one-post-hides-hosts-captures`, which shows the bug on 0.8.0.

**Cost.** None.
