# A node stayed down after an `add` on its host gave way

Found by a tester (a model).

**How it showed.** `cluster add` ran on a host that was cut off. After the cut, its node never served again.

**Cause.** The agreed file lacked a node that it knew, which takes a restart, and nothing restarted it.

**Fix.** The node starts its own program again in the same process.

**Test.** `tests/cases/membership/dropped_add_keeps_node_down.py`.

**Cost.** That node's running work is lost, as in any restart.
