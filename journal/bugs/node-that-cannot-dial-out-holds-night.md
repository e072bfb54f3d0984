# A node that could not dial out held a `--local` night beyond its patience

A tester (a model) saw it once, and it was then reproduced in one run of two.

**How it showed.** With `--patience 10s` the job still ran after 75 s, mostly naming no cause.

**Cause.** The node could not fetch the plan, so each range failed after 10 or 20 s and was handed out again. Its replies proved life within the 20 s that the leader allows, so it was never given up, and patience never began.

**Fix.** If a range fails for want of a connection, and its owner or the origin that it blames has sent no heartbeat for as long as it may be silent, that node is lost.

**Test.** The case `local-night-cannot-dial-out`. It can miss: a node that happens to get no command is found silent.

**Cost.** None without such a fault.
