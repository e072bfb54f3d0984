# Disks that were given up, and one snapshot, undo a commit

Found by a later tester, a model, on 0.6.0. **It is fixed for a snapshot of the data disk, and open for one of the whole machine.**

## How it showed

Of four machines, C and D were given up, and A and B confirmed a commit. After a blackout C and D returned, A returned from a snapshot of before the recovery, and B was late. The three served the old version.

## Cause

Only A and B knew that two keepers now confirm a write. C, D and a forgetful A are a quorum under the old rule.

## The fix

Before a keeper confirms a write that records a gap, it notes the gap's epoch beside the cluster file. If it starts on a log from before that, it counts as a copy, and the three wait for B.

## What cannot be had

If the cluster's folder goes back too, A, C and D have the very bytes of a cluster that lost B in a blackout and was never recovered. Four machines promise to serve then. The gap is also open on a host that cannot write that folder, which logs `gap_not_noted`.
The only cure is to keep the disks that were given up away until B is up, or to empty them.

## Tests

The case `given-up-disks-outvote-commit`. `given-up-disks-and-machine-snapshot` is expected to fail.

## Cost

One small file for each keeper, written after a restore, a recovery or the upgrade.
