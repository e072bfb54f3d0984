# A raised cluster file spread from one host

Found by a tester, a model, that tried the first fix of [a raised revision](raised-revision-is-undone.md).

**How it showed,** 3 of 3 each:

1. A node had missed `rotate --finish`. The current folder was copied over its own, and `revision` raised there. Its left-over token became valid on all nodes.
2. The same, with no edit, if the rotation was made under 0.6.0 between two upgrades. Only the stale host still matched its record.
3. An old template with a high `revision`, on one host, dropped two added nodes from every host's file.

**Cause.** That fix gave a raised file its record's `confirmed`, so it outranked the cluster's.

**Fix.** That is undone. Left-over tokens are also removed beside a raised file.

**Failed attempt.** Ranking bundles without ancestors by revision mended the second, but not the third. Refusing files that drop nodes would still have let stale keepers and retirements spread.

**Tests.** The cases `raised-revision-revives-old-token`, `second-upgrade-revives-old-token` and `raised-stale-file-drops-added-host`, which all failed before.

**Cost.** A host that a raised edit has not reached undoes it, as before the first fix.
