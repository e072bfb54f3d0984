# A stale mount on the leader's machine fails every shared job

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** The leader's mount lacked a file. Every `--shared` job failed, and blamed a sound node. 0.6.0 fails too.

**Cause.** The leader lists first, and any listing that matches something is stored. The sound machines then count as the faulty ones.

**Not yet tried.** A second machine could confirm the listing before it is stored.

**Test.** The case `stale-leader-mount-fails-shared-job`, expected to fail.
