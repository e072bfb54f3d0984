# Two files with one inode number are taken for one

Found by a later tester, a model, in [this fix](one-file-is-read-twice.md).

**How it showed.** Two fresh file systems were shown through one FUSE mount, and got shards of equal size within one tick of the clock. The job committed 100 of 200 keys. 0.6.0 read both.

**Cause.** Device, inode, size and times counted as proof that two names are one file. Neither bytes nor link counts were compared.

**Fix.** Names that agree in all of those are one file only if their real paths are equal, or if their first and last 64 KiB agree and the file has several links or is seen through two mounts.

**Test.** The case `pooled-disks-lose-a-file`.

**Cost.** Up to 128 KiB are read of each name that shares an inode number with another. Two such files on pooled disks that have hard links and differ only in their middles are still taken for one.
