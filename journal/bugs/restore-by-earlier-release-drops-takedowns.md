# A cluster that an earlier release restores forgets later takedowns

Found by a tester, a model. **No fix is possible.**

**How it showed.** A whole cluster of 0.8.0 or 0.7.0 was backed up and upgraded, and a key was taken down. Restored with the earlier release, it served that key. The manual allowed that release, and said that later takedowns stay in force.

**Cause.** Those releases do not read `cluster.json.takedowns-N`.

**Why no fix exists.** After the restore, only the earlier program runs, on data folders from before the upgrade. Of what this release has written it reads just the cluster file and the secrets, which can hold no takedown.
Making those unreadable to it would close the only way back from an upgrade. The manual now says to add such takedowns again.

**Test.** The case `restore-by-earlier-release-drops-takedowns` is expected to fail.
