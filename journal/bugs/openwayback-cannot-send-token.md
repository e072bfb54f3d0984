# OpenWayback could not send the token

Found by a tester, a model. **It is fixed.**

**How it showed.** With the manual's address, every XML query got 401.

**Cause.** Java ignores an address's password, and OpenWayback's XML client has no setting for a header.

**Fix.** The manual now sends it through the proxy that adds the token. A token in the path was rejected, since addresses end up in logs and on error pages. OpenWayback itself was not run.

**Test.** The case `openwayback-cannot-send-token`, which shows the bug on 0.8.0.

**Cost.** OpenWayback needs that proxy.
