# An origin with a full disk failed a job on shared input

Found by a tester, a model.

**How it showed.** One disk of four had room for its runs, but not to spill its slices. The merge failed within 2 s (3 of 3).

**Cause.** Only origins that were down or slow were replaced, so each try asked the same one.

**Fix.** The first origin whose disk fails a slice is replaced as a slow one is, if others can read its splits.

**Failed attempt.** Replacing it only once `can_restart` agreed, as for a slow origin, failed 7 of 8 runs: the further tries used up both the failures and the bytes. The budget still pays for every sort and attempt, so the bound holds.

**Cost.** A job whose bound cannot pay for the new sorts waits for `--patience`, where it failed at once.

**Test.** The case `full-origin-fails-merge`.
