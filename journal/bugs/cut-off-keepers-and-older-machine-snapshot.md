# Keepers that were given up while cut off, and an older snapshot, undid a commit

Found by a tester, a model, that tried [the fix for older snapshots](given-up-disks-and-machine-snapshot.md).

**How it showed.** Of four machines, C and D were cut off and given up, and A and B confirmed a commit. All of A returned to a snapshot, B stayed down, and C and D came back without a restart. The three served the old version.

**Cause.** A was seen to have gone back, so it was no witness. But keepers that have not restarted need no second witness, and A still counted towards their majority.

**Fix.** While a keeper is absent and not given up, such a machine does not count towards that majority either. An empty or restored data disk counts as before.

**Left.** The tester also saw that commands then advise a plain `cluster recover`, which ends by asking for `--accept-loss`. That was not looked into.

**Tests.** The case `cut-off-keepers-and-older-machine-snapshot`, and `Quorum.AMachineThatHasGoneBackDoesNotMakeUpForAnAbsentKeeper`.

**Cost.** With one whole machine gone back and not yet caught up, an election needs a majority of the others, or all keepers, even if nobody else has restarted.
