# The manual's HAProxy dropped every node while there was no leader

Found by a tester, a model.

**How it showed.** About 15 s after etcd stopped, it gave 503 to look-ups that each node would have answered. Two testers reported it.

**Cause.** It checked `/healthz`, which asks the leader.

**Fix.** `/healthz?for=reads` passes while the leader or a keeper answers a reader's question, and the manual uses that. The plain check keeps its meaning, on which monitors and balancers for writers rely.

**Test.** The case `balancer-drops-nodes-without-leader`, which reads its settings from the manual.

**Cost.** Users must change that line of their settings.
