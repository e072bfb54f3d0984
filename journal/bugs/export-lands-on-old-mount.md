# An export lands on an old mount

A tester, a model, guessed it from [the same bug in S3](s3-export-lands-in-other-store.md).

**How it showed.** The first two machines of five still mounted an old file server at the target's path. All 6 exports exited 0 with their files there.

**Cause.** Any two machines that found the draft's mark were enough.

**Fix.** A draft wins at once if most machines that are up find its mark. Otherwise other machines open drafts, up to eight, while a larger group can still exist, and the largest group writes. A plain majority rule would refuse a folder that only two machines mount. An error of the file system counts as that machine's own, so barred mount points fail no export.

**Tests.** The cases `two-nodes-export-to-old-mount` and `export-needs-two-mounts`.

**Cost.** Where at most half of the machines mount the folder, some others get an empty draft on their own disks. If half hang, an export starts about 20 s later. An old mount still wins if as many working machines see it as the new one.

**What is left has no fix.** The vote has given way to [an identity](../output-root-identity.md). If most machines find it, and a few see an empty folder, the few may have the new server or a bare mount point.
Every call gets the same answer in both, and in the second the export must go on. Only the operator knows, and `output-root set` says it. The marked case `export-lands-on-old-mount` shows it.
