# `--local` on a shared FUSE mount reads each file on every node

Left by the fix in [bug-one-file-is-read-twice.md](bug-one-file-is-read-twice.md), as its author, a model, noted. A later tester, a model, showed it. **It is open.**

**How it showed.** Four nodes each had a mount of one store. One file of 1,000 keys committed as 4,000.

**Likely cause.** An inode's hash covers the device unless the file system is a known network one, and each FUSE mount is a device of its own.

**Test.** The case `local-doubles-on-fuse-mount`, which is expected to fail.
