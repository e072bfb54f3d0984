# A `cluster replace` that failed took effect

Found by a tester (a model).

**How it showed.** On a host that was cut off it exited with 1. After the cut, all nodes ran its change.

**Cause.** It took silence for the loss of etcd, and moved a member with the consent of whoever answered.

**Fix.** That step must meet [the rule for a quorum](../agreed-configuration.md#which-keepers-are-enough), like any change.

**Test.** `tests/cases/membership/failed_replace_takes_effect.py`.

**Cost.** Without a quorum of keepers, only `recover` founds etcd anew.
