# A repeated `drain` or `replace` exited 0 with its work undone

**How it showed.** Found by independent testing of 0.6.0 (a model). A drain moved an etcd member to a host without etcd, and was interrupted. Run again, it said at once that the node may be stopped. The next failure stopped all reads.

**Cause.** Both commands waited only for what that run had changed in the file.

**Fix.** They wait until every member that replaced another has served, as etcd's own list shows, and until the keepers' rule no longer counts the old node.
A new member that shows no beacon for 15 s fails the command, with the advice to install etcd there or to move it on.

**Tests.** The case `membership/repeated-drain-success`.

**Cost.** Any drain waits for a replacement that is still under way.
