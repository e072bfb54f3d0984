# `recover` does not say that a keeper was restored

Found by a later tester, a model, on 0.6.0. **The message is fixed. The loss is not.**

## How it showed

Of three machines one missed a commit, one was restored from a backup, and the third was given up. The old version was served. `recover` printed the same warning as when nothing can have been lost, although the restored keeper knew that it was a copy.

## The fix

`recover` first asks the keepers, and names each one that is restored, damaged or empty. It says that confirmed writes may be on the lost machines alone, and to keep their disks.

The write is on no disk that is left, so [no rule could find it](bug-snapshot-with-memory-undoes-a-write.md#the-other-limits-checked).

## Tests

The case `recover-after-restore` requires the message, and is expected to fail on the loss. The fix costs the command one more round of calls.
