# Disks that were given up, and one machine's snapshot, undo a commit

Found by a tester, a model. **It is fixed for a snapshot that is older than a write which the others saw. The rest is open.** The form with a snapshot of the data disk alone [is fixed](given-up-disks-outvote-a-commit.md).

**How it showed.** Of four machines, C and D were given up, and A and B confirmed a commit. After a blackout C and D returned, all of A returned to a snapshot, and B stayed down. The three served the old version.

**Cause.** Only A and B knew of the recovery, and A has forgotten it.

**Why no fix exists for the latest snapshots.** Let C and D stop at a moment t, and let A's snapshot be of t.

| History | What happens after t | What is promised once A, C and D run |
|---|---|---|
| 1 | A and B lose power at t too, and B is destroyed | Four machines serve without one after a blackout |
| 2 | `cluster recover` gives up C and D, A and B confirm a commit, and A returns to t | The commit is not undone |

A, C and D have the same bytes in both, as has a reader that took no part in the recovery, and B is silent. So they serve in both, or in neither. Nothing that `recover` writes can help, since it reaches only A, which forgets, and B, which is not heard.
That leaves refusing the commit. But a recovery after which two of four never write is none, and hosts that are added for it would be as silent as B.

**Fix for older ones.** That proof covers only a snapshot from t or later. Among four keepers or more, each write now also says how far the leader has seen each keeper get, and each keeper's log remembers that.
In an election, a keeper that is behind what another remembers of it, and whose host's note does not show that either, counts towards the quorum like a restored copy. So A, C and D wait for B, [also if C and D never restarted](cut-off-keepers-and-older-machine-snapshot.md).
Only the quorum changes. To call that keeper doubtful when histories are compared would let one machine's later snapshot discredit all others after a rollback.

**Left.** A snapshot that has the last write that C and D know A to have. In the open case A restarts after its snapshot, and nothing is written before C and D die. The leader could make two empty writes whenever a keeper returns. That was not built: it adds writes to
every restart and election, only moves the limit towards t, and still races with the loss. The folder that ran `recover` knows of a later revision, but guards no reader over HTTP.
The operator can rule the second history out: the manual says to start machines that were given up only while the cluster serves, or with empty disks.

**Tests.** The case `given-up-disks-and-older-machine-snapshot`. `given-up-disks-and-machine-snapshot` is expected to fail.

**Cost.** With one whole machine gone back, an election among four or five keepers now waits for one that is down, until the first has caught up. It did so already for a restored copy.
Each write carries about 22 bytes more for each keeper, in a new field of the log that earlier releases skip. Not timed.
