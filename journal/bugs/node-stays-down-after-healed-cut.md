# A node stayed down long after a cut had healed

**Found by** one failure of `firewall-is-no-crash` in a full run of CI.

**How it showed.** A firewall cut off a node for 15 s. Afterwards it served its keys to the others, and the job committed, but the report named it under `crashed`. The keys were right, and the bound held.

**Cause.** The leader does not call a node that is down; it waits for a heartbeat. Those were queued on a connection in TCP's backoff.

**Fix.** Heartbeats take the spare lane, as [the keepers' polls do](leader-lost-after-healed-cut.md). In four runs each, the node was back after 0.6, 12.0, 12.8 and 13.3 s before, and after 0.3 to 0.6 s now.

**Tests.** The case `node-stays-down-after-healed-cut`.

**Cost.** Nothing while heartbeats are answered. Otherwise each may cost one more dial, so a leader that stalls gets one more connection from each node. That was not tried on a large cluster.
