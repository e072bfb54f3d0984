# After a restore, commands did not name the host that etcd waited for

**How it showed.** Found by a tester (a model). One host with an etcd member stayed down after a restore. Commands said only that most members must be up, though two of three were running.

**Cause.** Empty members found etcd only once all are there. Machines were named only by a node that had won etcd's election.

**Fix.** While etcd has no quorum, a node that asks it also calls the members' nodes, and names those that do not answer.

`cluster status` also asks the beacons, and notes each member that runs and waits. Its `state` stays `down`, which scripts rely on, and `waiting` is new.

**Tests.** The cases `restore-names-no-missing-member` and `stranger-passes-for-waiting-member`.

**Cost.** A small call to each member's node for each failed look at etcd. Nothing waits for it.
