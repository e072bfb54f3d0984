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

A second model checked this, and it holds. Let C and D stop at t, and let the snapshot be of t. All that `recover` and later writes did is then on B alone, so A, C and D start as after a blackout at t. Either they wait, which breaks the promise for a blackout, or two of four
never confirm a write, which breaks that of `recover`. New secrets or addresses do not help, since A forgets them too.

| Considered | Why it was not built |
|---|---|
| Keepers note how far the others have got, so that an older A shows | It misses a snapshot from after the last write that C and D saw. And four machines would wait after any snapshot with one down, where they now serve rightly |
| The client remembers the recovery | It protects only the client that ran the command |

## Tests

The case `given-up-disks-outvote-commit`. `given-up-disks-and-machine-snapshot` is expected to fail.

## Cost

One small file for each keeper, written after a restore, a recovery or the upgrade.
