# A leader that could read its cluster folder, but not write it, stopped the cluster

Found by a tester, a model, that tried [the fix for a hung folder](hung-cluster-folder.md).

**How it showed.** The disk with the leader's cluster folder was frozen, and a token was created. About 30 s later nothing answered, and the leader kept its office.

**Cause.** The leader timed only its reads of that folder, which the page cache served. The write of the claim hung with a mutex for which the thread that renews the lease on the secrets then waited.

**Fix.** Each tick looks whether that mutex is held, or that thread is itself at the folder. After 10 s of that, a leader ends its term. After 1 s, a node does not stand for election.

**Test.** The case `frozen-cluster-folder`.

**Cost.** One election, also if the folder is only that slow. As before, a follower with such a disk holds up jobs until it counts as down, which took 44 s in the tester's run.
