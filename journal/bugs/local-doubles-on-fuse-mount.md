# `--local` on a shared FUSE mount reads each file on every node

Left by the fix in [one-file-is-read-twice.md](one-file-is-read-twice.md), as its author, a model, noted. A later tester, a model, showed it.

**How it showed.** Four nodes each had a mount of one store. One file of 1,000 keys committed as 4,000.

**Cause.** An inode's hash covers the device unless the file system is a known network one, and each FUSE mount is a device of its own.

**Fix.** Only known local file systems count as one host's. On any other, a sample matches that of any host, and since inode numbers may be made up there, 32 files also get one by
their real path, size, times and first 4 KiB. Such a match does not prove that the files are the same, so the job is refused, and no node's files are dropped.
A file on the network also matches on the host that serves it, which sees a local disk.

**Test.** The case `local-doubles-on-fuse-mount`. NFS was not tried.

**Cost.** `--local` is refused on a FUSE store that hosts share, where `--shared` works. So it is for separate stores with a file that is equal in all of the above.
