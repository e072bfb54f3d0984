# Nodes went on calling a moved node at its old address

**How it showed.** Found by a tester (a model). A node hung and was given a new host. `--local` jobs stood still though all nodes showed as up. When the old process woke, the leader took each heartbeat of the two for a restart.

**Cause.** The address was read only when dialling, and a node never looked at its own again.

**Fix.** A connection is closed once the file gives its peer another address. A node that gets a revision with a new address for itself calls that address, and stops unless it answers itself, as it does when only the spelling is new.

**Tests.** The case `membership/moved-node-still-called-at-old-address`, also with `--variant wakes`, and `test_a_node_that_runs_at_its_old_address_stops`.

**Cost.** A node whose address is edited while it runs stops, and systemd starts it again. Until the old process has fetched the file, up to 25 heartbeats, both act as that node.

**Gaps.** Not tried: a host's name that is pointed at a new machine, or a clone of a running one. The file does not change then.
