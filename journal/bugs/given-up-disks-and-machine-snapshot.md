# Disks that were given up, and one machine's snapshot, undo a commit

Found by a tester, a model. **It is open.** The form with a snapshot of the data disk alone [is fixed](given-up-disks-outvote-a-commit.md).

**How it showed.** Of four machines, C and D were given up, and A and B confirmed a commit. After a blackout C and D returned, all of A returned to a snapshot, and B stayed down. The three served the old version.

**Cause.** Only A and B knew of the recovery, and A has forgotten it.

**Why no fix exists.** Let C and D stop at a moment t, and let A's snapshot be of t.

| History | What happens after t | What is promised once A, C and D run |
|---|---|---|
| 1 | A and B lose power at t too, and B is destroyed | Four machines serve without one after a blackout |
| 2 | `cluster recover` gives up C and D, A and B confirm a commit, and A returns to t | The commit is not undone |

A, C and D have the same bytes in both, as has a reader that took no part in the recovery, and B is silent. So they serve in both, or in neither. Nothing that `recover` writes can help, since it reaches only A, which forgets, and B, which is not heard.
That leaves refusing the commit. But a recovery after which two of four never write is none, and hosts that are added for it would be as silent as B.

**What could be told apart, and is not.** Neither would close it, and each has a price:

| Sign | Why it is not used |
|---|---|
| A's snapshot is older than what C and D last saw of it | Four machines would then wait after any snapshot with one down, where they now serve rightly, as promised |
| The folder that ran `recover` has a later revision than the nodes | It would guard only commands from that folder, and no reader over HTTP |

The operator can rule the second history out: the manual says to start machines that were given up only while the cluster serves, or with empty disks.

**The gap in that proof.** Another model found that it covers only a snapshot from t or later. In the case, A ran on beside C and D after its snapshot, so they can know that it went back, and no promise says that four machines serve with one gone back and another missing. The fix left to try is to wait for B whenever A is known to have gone back.

**Test.** The case `given-up-disks-and-machine-snapshot`, which is expected to fail.
