# A leader whose cluster folder hung stopped the cluster

Suspected by a model that read the code, and shown by another.

**How it showed.** The mount with the leader's cluster file and secrets hung, for reads too. About 20 s later all commands failed, and no other node took over. On a follower, the same hang cost one job 32 s.

**Cause,** by reading. The thread that renews a node's lease on its secrets also looks at that folder, so the node soon accepts no token. Its lease in etcd runs on connections that need no file.

**Fix.** A leader whose look at its secrets has lasted 10 s ends its term. That look also counts as a call to the node's own disk, so after 20 s the node counts as hung, and its work goes elsewhere.

**Not chosen.** To keep such a node serving, six places would have to stop waiting for that folder, and etcd reads its certificates there too.

**Test.** The case `hung-cluster-folder`.

**Cost.** One election, also if the folder is only that slow. If every host's folder hangs, nobody leads.
