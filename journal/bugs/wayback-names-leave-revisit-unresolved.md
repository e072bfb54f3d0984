# wayback's names left a revisit unresolved

Found by a tester, a model. **It is fixed.**

**How it showed.** On CDXJ with `mimetype` and `statuscode`, a filter on the resolved status dropped the revisits.

**Cause.** Resolving added fields by pywb's names beside those.

**Fix.** It sets a field under whichever name the line has.

**Test.** The case `wayback-names-leave-revisit-unresolved`, which shows the bug on 0.8.0.

**Cost.** None.
