# An edit put both copies on one host

Found by a tester, a model.

**How it showed.** An edit gave a node the host of another, and `sync` sent it. Later commits had both copies of some ranges there, `ls` showed none at risk, and they were lost with that host (3 of 3).

**Cause.** Copies are placed by `machine`. `init` and `add` work that out from the host, but nothing compared the two after an edit.

**Fix.** A command refuses to send such an edit, and the node that moves refuses to start on it. Nodes that shared an address under two labels before may go on doing so.
`add` also named a new machine by their count, which is taken once two have been merged. It now takes an unused name.

**Tests.** The cases `edit-puts-both-copies-on-one-host`, `copied-edit-puts-two-machines-on-one-host` and `first-edit-puts-two-machines-on-one-host`, which all failed before.

**Cost.** An edit can no longer put separate machines behind one address.

**Left.** An edit before the first start is checked only by the spelling of hosts. A folder with no record, as 0.6.0 leaves it, has nothing to compare an edit with.
