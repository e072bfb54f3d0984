# `cluster recover --accept-loss` loses a write that only the lost machine had

Found by a tester, a model. **It is open, and no fix exists.**

**How it showed.** Of three machines, C missed a takedown, all of A returned to a snapshot, and B was given up with `--accept-loss`. The key was served again.

**Why no fix exists.** The write reached only A and B. A has forgotten it and B is gone, so no program can bring it back. It can only refuse, and [does so](recover-hides-a-restored-keeper.md) without `--accept-loss`.
With that option it must go on: let the power fail at the moment of A's snapshot, and B be destroyed. A and C then have the same bytes, nothing was lost, and this command is the only way to serve again.

**Test.** The case `accepted-loss-undoes-takedown`, which is expected to fail. `recover-after-machine-snapshot` shows the refusal.
