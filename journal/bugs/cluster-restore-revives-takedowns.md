# Restoring a whole cluster undid later takedowns

Found by a model that read the manual. **It is fixed where a keeper's host keeps a cluster folder that it can write.** For [hosts that go back whole](several-machines-go-back.md), no fix exists.

**How it showed.** A key was taken down after the backup, and was served after the restore.

**Cause.** Takedowns are records of the catalogue, all copies of which the restore replaced.

**Wrong guess.** That no fix exists, since a restore is for machines that are lost. But the manual's restore keeps each host's cluster folder, and already relies on it for revoked tokens.

**Fix.** Each keeper also syncs the takedowns' records to `cluster.json.takedowns-N` (`HostCopy`), before it answers the write. A new leader that finds such a copy ahead of the state that it takes adds the takedowns which that state has never known.
That is part of its first write, so no reader comes first, and no copy is overwritten before the catalogue has them. They keep their ids. As in the restore of one table, none is lifted.

| Option | Verdict |
|---|---|
| Note only that there were later takedowns, and wait for consent | It brings none back, and readers are served between the consent and the operator's repeats |
| Let the leader add them once it has taken office | Keepers may stand in for it before that, and its first write replaces the copies |
| Fail a takedown that a host cannot copy | Read-only folders are allowed, and a full disk must not stop a takedown. The node logs `takedowns_not_noted`, and any one keeper's copy is enough |

A read-only folder never changes, so its host goes back whole with its data folder. So does a local cluster, which has one folder. A move to new hosts begins with a new one.

**Tests.** The cases `cluster-restore-revives-takedowns` and `restored-takedowns-keep-their-keys`.

**Cost.** One more sync on each keeper for each write of a takedown, and their size on the disk of its cluster folder. A keeper reads its log once more at its first write after a start or a catch-up, and if there are takedowns, twice again to copy them. Nothing was timed. The answer to a fence has a new field.
