# A killed client's upload held up `rm` and a drain

Found by a tester, a model. Both came with [the fix for rejecting cuts](rejecting-cut-fails-upload.md), and are in no release.

**How it showed.** After Ctrl-C of an appended night, `rm` of the table freed nothing for ten minutes. And if the leader changed a minute after a kill, a drain waited as long.

**Cause.** Such a load now lived for its patience, and kept its base. It gave way to a drain only if the hang-up had been seen, which the keepers forget.

**Fix.** It also gives way once its base has been removed or replaced. And it does so unless some node has its client's connection, for which loads of datasets now call the keepers too.

**Tests.** The cases `killed-upload-pins-removed-table` and `killed-upload-and-restart-hold-drain`.
