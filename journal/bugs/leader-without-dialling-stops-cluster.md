# A leader that could open no connections kept office

Found by a tester (a model).

**How it showed.** Changes hung, although the other machines had all of etcd.

**Cause.** A write to etcd was retried for as long as the lease held, and the lease has connections of its own.

**Fix.** A write that no member has taken for 15 s ends the term.

**Test.** `tests/cases/membership/leader_without_dialling_stops_cluster.py`.

**Cost.** A longer stall of etcd costs an election.
