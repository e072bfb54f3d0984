# An owner whose disk had just filled failed a first night

Found by a tester, a model.

**How it showed.** An owner had written its segment, but had no room to pack the recovery file. The job failed after 32 s, in about one of ten jobs in which a disk filled.

**Cause.** The only remedy before the commit was another recovery file, which needs room on the same disk.

**Fix.** After two failed recovery files, the last for a disk, the segment is copied whole. That needs no room at the sender.

**Wrong guess.** The outcome's culprit does not say whose disk it was: for all but attempts, it is the target.

**Cost.** Such a range is mirrored before the commit, even with `--mirror never`.

**Test.** The case `full-owner-fails-first-night`, which tries 45 jobs, since it cannot force the moment.
