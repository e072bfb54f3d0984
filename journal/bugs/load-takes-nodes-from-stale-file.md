# `load --local` took its nodes from the client's stale file

**How it showed.** Found by independent testing of 0.6.0 (a model). A client whose copy still had a node as retired loaded three quarters of the lines, and exited 0.

**Cause.** The client picked the nodes from its own copy, and compared only their number with the leader's.

**Fix.** It asks the leader for its cluster file, and picks them from that. `cluster status` also shows `retired` where `drained` has been unset by hand.

**Tests.** The case `jobs/stale-load`.

**Cost.** One more call for each `load --local`.
