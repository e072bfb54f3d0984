# A check of a sound file fails while an older version is dropped

Found by the unit tests under the thread sanitizer. It was new with the proof of old deltas' layers, and never released.

**How it showed.** `StoreDamageTest.NothingIsSetAsideWhileAllWorkRunsAtOnce` said "there is no" segment of a version that was kept, in 6 of 48 runs.

**Cause.** `Store::prove` picks the lowest unproven file under a delta, and opens it by its listed name. If that file's own version was dropped in between, the name was gone, and the check of the upper file failed.

**Fix.** If the file has changed meanwhile, it looks again. That cost nothing.

**Test.** That one, which then passed 80 of 80 runs.
