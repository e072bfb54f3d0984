# Dead link cuts slow download

Found by a tester, a model. **It is open.**

**How it showed.** One dead link to the leader breaks a node's slow downloads of a mirrored table that takes appends, and all posts to that node.

**Cause, by the tester's reading.** the gateway's client has no relays (src/client/cluster_client.cpp:200). Keepers open the table for it, but pins go only to the leader, and their failure is ignored (src/client/reading/pin.cpp:42), so the version is cleared after 30 s. By reading; the control agrees.

**Fix.** None yet.

**Test.** The case `dead-link-cuts-slow-download`, which is expected to fail.
