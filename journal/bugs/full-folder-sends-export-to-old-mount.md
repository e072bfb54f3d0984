# With the real folder full, an export lands on an old mount

Found by a tester, a model, that tried [the fix for old mounts](export-lands-on-old-mount.md). It takes two faults.

**How it showed.** Two machines of five had an old mount at the target's path. The real server was full, or stalled for 20 s. The export went to the old server, and exited 0.

**Cause.** The vote settled for the folder that two machines saw if the others could not write, or hung. That was wanted where the others lack the mount and have a read-only mount point, which looks the same.

**Fix.** There is no vote: [an output root has an identity](../output-root-identity.md).

**Tests.** The cases `full-folder-sends-export-to-old-mount`, `stalled-folder-sends-export-to-old-mount` and `export-tie`.
