# One long-dead machine slowed every election

Found by a later tester, a model. **It is fixed.**

**How it showed.** Of seven machines, one had been given up. Each time that the leader was killed, `cat` waited 7.9 to 10.7 s. With none dead it waited 4.0 to 4.5 s.

**Cause.** A new leader serves nothing until the nodes have gathered, and expected at most one absent machine. With two it waited another 4 s, since it did not know whom the last leader had given up.

**Fix.** The answer to each heartbeat names the nodes that have been down for 5 s. Whoever leads next waits for those only as long as one roll call takes, and passes the list on. A wrong list costs little: a node that is there after all joins as any late one does.

**Rejected.** To allow for two absent machines would fail with the third. A record in the catalogue would cost a write for each loss.

**Test.** The case `dead-node-slows-every-election`, and `ANewLeaderHardlyWaitsForANodeThatHasLongBeenAway`.

**Cost.** A few bytes in each heartbeat's answer while a node is down. The list is not stored, so after a restart of all nodes the wait is as before.
