# Balancer drops nodes without leader

Found by a tester, a model. **It is open.**

**How it showed.** With the manual's HAProxy settings, every look-up gets 503 about 15 s after etcd stops, though every node could answer it.

**Cause, by the tester's reading.** docs/cdx.md:56 checks `/healthz`, which asks the leader (src/http/cluster_routes.cpp:98-109). Since read leases, that no longer says whether a node can serve, as docs/openapi.yaml:466 claims. Confirmed by HAProxy's log.

**Fix.** None yet.

**Test.** The case `balancer-drops-nodes-without-leader`, which is expected to fail.
