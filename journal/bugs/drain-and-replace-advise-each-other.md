# `drain` and `replace` advised each other for a dead etcd member

**How it showed.** Found by a tester (a model). With five members on five machines, a dead one could not be moved, and each command named the other.

**Cause.** Their advice looked only at the keepers.

**Fix.** Both now say to add a host, which is what it takes. Going down to three members was not built: three of three survive one more loss, and so do four of five.

**Tests.** `test_a_dead_member_of_five_on_five_machines_moves_as_advised`.

**Cost.** None.
