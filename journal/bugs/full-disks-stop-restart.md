# A full disk kept a node from starting

Found by a tester, a model.

**How it showed.** On a full ext4 disk to which root had written a little more, a node with its own account could not start again.

**Cause.** It removed `scratch/` and made it again, but the freed block went to root's reserve.

**Fix.** The folder is emptied and kept. Its cost was not timed.

**Test.** The case `full-disks-stop-restart`, which failed before the fix and holds after it.
