# A returning host undid the commands that it had missed

Found by a tester, a model. **It is fixed only if `cluster sync` runs before the host returns.**

**How it showed.**

1. An edit raised `revision` on all running hosts. A host that had missed `rotate --finish` returned, and the ended token was valid on every node.
2. Two hosts were added under 0.6.0, between two upgrades. A host that had missed that returned, and every file lost them. They no longer started, and tables could not be read.

**Cause.** A file that is [ahead of its record](raised-revision-is-undone.md) has `confirmed` 0, so any older record outranks it. `sync` saw no edit, and confirmed nothing.

**Fix.** `sync` from such a folder has the keepers agree on the file as a new revision, as any change would. It does so only if the file keeps as many nodes as the record, most keepers answer, and no node that answers has another bundle. The ranking is unchanged.

**Failed attempt.** Giving the file its record's `confirmed` needs no command, but let [a stale file spread from one host](raised-file-spreads-from-one-host.md), and was undone.

**Still open.** Both still happen if the host returns first. The cases `host-back-before-sync-revives-token` and `host-back-before-sync-drops-added-hosts` are expected to fail.
By reading, `sync` also confirms nothing from a folder with no record, or whose token 0.6.0 rotated, or after an earlier command has recorded the file without confirming it. A command that changes the cluster does.
Not tried, as too large a change to release without a tester: having the leader confirm a file that most keepers have.

**Tests.** The cases `returning-host-revives-ended-token` and `second-upgrade-drops-added-hosts`, which both failed before.

**Cost.** That `sync` asks every node once more, and raises the revision.
