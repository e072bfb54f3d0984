# In a one-machine cluster, a stale edit undid a change

**How it showed.** Found by a later tester (a model). An editor saved a cluster file that it had opened before `drain --undo`. After a restart the node was retired again, and a night lacked its keys.

**Cause.** A local cluster kept no record, so the newer revision was only in the nodes' memory.

**Fix.** It keeps one too. A file of an older revision is replaced from it, and `cluster sync` or `cluster up` fails and keeps the edit as `cluster.json.rejected`.

**Left.** What `cluster up` itself changes is on record only after the next other change.

**Tests.** `tests/cases/membership/local_stale_edit_undoes_change.py`.

**Cost.** One more file among a local cluster's secrets.
