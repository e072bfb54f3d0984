# A drain failed over an etcd member that had been given up

**How it showed.** Found by a tester (a model). After `cluster recover` had given up a machine to which a member had once been moved, any drain ended with "does not start its new etcd member".

**Cause.** A moved member that etcd did not list was taken for a move that had been cut short. But `recover` takes members off the list too.

**Fix.** Such a member is awaited only if etcd still lists a predecessor, or its node runs.

**Tests.** The case `membership/drain-blames-given-up-member`. `membership/repeated-drain-success` still holds.

**Cost.** None.
