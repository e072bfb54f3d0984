# Several machines that go back together serve the earlier state

Found by a model that read the manual. **It is open, and no fix exists.** A second model checked the proof.

**How it showed.** All three machines returned to earlier copies of their data and cluster folders, and served a key that had been taken down since.

**Cause.** Nothing that the cluster can hear knows of the later writes.

**Why no fix exists.** Let all machines be copied whole at a moment t.

| History | What happens after t | What is promised |
|---|---|---|
| 1 | Nothing. The machines are lost, or only lose power, and later start on their state of t | They serve the keys of t |
| 2 | A key is taken down. Then the machines start on their state of t | They do not serve that key |

If the start comes at the same time in both, every disk, clock and message is the same. So any program does the same in both, and breaks one promise. This holds however the state returns. Copied files show that there was a restore, but there is one in both histories.
To wait for an operator's consent after each restore is no way out: he must give it in the first history, and is shown the same in the second. With snapshots, it would also stop the cluster after every blackout.

It extends to any set of machines that holds all copies of a write, since the others look the same as if they had been cut off at t. Only a witness that is heard and has not gone back tells the two apart, and that is one more keeper.

**What can be told apart.** Whatever has not gone back is such a witness.

| Witness | What it does |
|---|---|
| A host's cluster folder | It keeps the cluster file and secrets, and [brings later takedowns back](cluster-restore-revives-takedowns.md) |
| A keeper's later records | They win, or are [kept aside](abandoned-history-undoes-restored-cluster.md) if the cluster has gone on |
| A node's later secrets | They win, or [commands name both sides](abandoned-secrets-undo-revocation.md) |

**Test.** The case `several-machines-go-back`, which is expected to fail.
