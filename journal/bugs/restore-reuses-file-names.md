# After a restore, new files get the names of old ones

Found by a later tester, a model, on 0.6.0.

## How it showed

The six keepers of eight machines were restored from a backup that had a queued job. It ran again, with other splitters. When the other two machines returned, their files of the first run counted as copies, and the leader deleted sound ones as surplus.

## Cause

A file's name has the leader's epoch, and the restored catalogue granted the same epoch again.

## The fix

Two other fixes had closed it. A leader that is not sure of the last write [skips a random 1,000 to 2,000 epochs](another-catalogue-overwrites-the-real-one.md). And a file counts only if it [has the manifest's digest](file-is-trusted-by-its-name.md).

An epoch can still repeat, if all keepers return to snapshots that they cannot notice, or by chance after two restores of one backup. Then only the digest guards. That was not tried.

## Tests

The case `restore-reuses-file-names`. It cost nothing more.
