# The highest revision of the cluster file won, whatever it was made from

**How it showed.** Found by independent testing of 0.6.0 (a model). A client that had run `sync` while offline later retired a node again, and the next night lacked a quarter of its keys.
A `sync` beside `rotate --finish` kept the old token valid, and two rotations at once split the hosts. All exited 0.

**Cause.** Every command, even a `sync` with no edit, raised the revision in its own copy first and then sent it. Hosts compared only the numbers, and the checksum left out the secrets.

**Fix.** The keepers hold the file and the secrets as one register, changed by Paxos with the revision as the ballot (`src/cluster/edit.cpp`). A command makes its change
from their latest bundle, and starts again if it is overtaken. A bundle lists its ancestors, so a try that took effect after all is not applied twice. Each folder records the bundle that it
last installed, which tells an edit from an old copy. An edit of an old revision is set aside, and the command fails. A `sync` with no edit makes no revision.

A starting node first fetches from the keepers, so an address that was edited meanwhile needs no second restart.

**Rejected.** Keeping the file in the catalogue: `add` and `recover` must change it when there is no catalogue. For the same reason those two go on without a majority,
and their revisions rank below any that had one. Breaking ties by checksum between hosts: it would overwrite files that were edited on each host before the first start.

**Tests.** The cases `membership/stale-sync`, `concurrent-edit-erases-other`, `sync-cancels-rotate-finish` and `two-rotations-split-cluster`; `tests/test_cluster_file.py`.

**Cost.** `drain`, `replace`, `rotate` and sending an edit need most keepers, or a leader. `sync` fails if no node answers. Revisions may skip numbers. Secrets can no longer be sent by editing them.
A change takes two more rounds to the keepers, and an election one. `secrets/` has two more files, `installed` and `claim`, and the message changed.
