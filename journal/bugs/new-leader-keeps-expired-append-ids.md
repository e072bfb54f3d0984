# A new leader kept expired ids of appends

Found by a tester, a model.

**How it showed.** Minutes after a change of leader, a rate of appends that the cluster had sustained was refused.

**Cause.** A leader dated each record by when it first read it, so it dropped none for ten minutes.

**Fix.** Each record has its time by a clock that runs only while a node leads, and a new leader goes on from the latest. While no appends come, the leader notes the time every 30 s. The wall clock would not do, since a leader whose clock is ahead would drop ids early.

**Test.** The case `appends/new_leader_keeps_expired_append_ids`, and `append_log_test.cpp`.

**Cost.** Two more fields in each record. Ids that 0.8.0 stored get ten minutes from the upgrade.
