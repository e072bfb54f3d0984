# With the real folder full, an export lands on an old mount

Found by a tester, a model, that tried [the fix for old mounts](export-lands-on-old-mount.md). **It is open.** It takes two faults.

**How it shows.** Two machines of five have an old mount at the target's path. The real server is full, or stalls for 20 s. The export goes to the old server, and exits 0.

**Cause.** `begin_draft` settles for the folder that two machines see if the others cannot write, or hang. That is wanted where the others lack the mount and have a read-only mount point, as in `export-needs-two-mounts`.

**Not tried.** A majority that has no room could fail the export, but one whose own disks are full looks the same.

**Test.** The case `full-folder-sends-export-to-old-mount`, marked.
