# An export lands on an old mount

A tester, a model, guessed it from [the same bug in S3](s3-export-lands-in-other-store.md).

**How it showed.** The first two machines of five still mounted an old file server at the target's path. All 6 exports exited 0 with their files there.

**Cause.** Any two machines that found the draft's mark were enough.

**Fix.** A draft wins at once if most machines that are up find its mark. Otherwise other machines open drafts, up to eight, while a larger group can still exist, and the largest group writes. A plain majority rule would refuse a folder that only two machines mount. An error of the file system counts as that machine's own, so barred mount points fail no export.

**Tests.** The cases `two-nodes-export-to-old-mount` and `export-needs-two-mounts`.

**Cost.** Where at most half of the machines mount the folder, some others get an empty draft on their own disks. If half hang, an export starts about 20 s later. An old mount still wins if as many working machines see it as the new one.

## With an identity

The vote has given way to [an identity](../output-root-identity.md). If most machines found it and one had a new, empty server, the export still went to the old one. That was said to have no fix, since a bare mount point looks empty too. A second model found that the two mostly differ.

**Fix.** A bare mount point lies on the machine's own disk, or on a mount further out. So an export or backup now fails, and asks for `output-root set`, if a machine lacks the identity on a network or FUSE mount that is as deep as the others', or in an S3 store.
Three kinds of machine do not count: drained ones, as many as `output-root set --node` left out, and those that find one of the root's last four identities, and so have an old server.

**No fix is possible for the rest.** If that machine is silent, it looks like a dead one. If its new storage is a local folder, it answers as a bare mount point does. In either case, one history has a single faulty machine, and the export must succeed; the control of `export-needs-most-machines` is just that. The other has a move, and the export must not. Every answer is the same in both, and only the operator knows.

**Tests.** `exports/one_machine_sees_new_server` holds. `exports/export_lands_on_old_mount`, whose new storage is a local folder, is marked.

**Cost.** One machine with a wrong server at the root stops exports and backups until it is mended, drained or left out.
