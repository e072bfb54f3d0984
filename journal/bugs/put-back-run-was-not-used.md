# A run that was put back did not restore its range

**How it showed.** Found by independent testing of 0.6.0 (a model). A spread range lost its segment and a run. The run was put back and its node took it, but the range stayed `UNREADABLE` until some node restarted.

**Cause.** The judge of a range's safety remembers which sources are away until a node comes or goes, or a source is removed. It assumed that a source returns only with its node.

**Fix.** A source that appears once its job has any segment or recovery file also makes the judge, and a running job's scheduler, look again.

**Tests.** The case `copies/put-back-run-not-used`, and `ARunThatComesBackRestoresItsRange` in `src/job/replica_repairer_test.cpp`.

**Cost.** One more pass over a job's ranges for each source that is sorted again after a fault.
