# `--local` refuses different files on separate FUSE stores

Found by a tester, a model, that tried the fixes.

**How it showed.** Two files with equal inode numbers, sizes and times were taken for one, and a sound job failed. 0.6.0 commits it.

**Cause and fix.** Those of [the pooled disks](local-pooled-disks-lose-a-file.md).

**Test.** The case `local-refuses-alike-fuse-files`.
