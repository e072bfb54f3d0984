# An export landed on the old server if the new one lacked the root's folder

Found by a tester, a model. It is a gap of [the check for a new server](export-lands-on-old-mount.md).

**How it showed.** The output root was a folder inside a mount, and one machine had moved to a new, empty server. An export exited 0, with its files on the old one. Backups share the check.

**Cause.** A machine that lacked the root's folder passed for one that lacks the mount.

**Fix.** Such a machine looks at the nearest folder above the root. If that is on a server which is mounted as deep as the others' is, it has another server.

**Test.** The case `new-server-without-roots-folder`.

**Cost.** None beyond that check's own.
