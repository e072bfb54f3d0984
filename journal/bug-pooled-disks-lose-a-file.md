# Two files with one inode number are taken for one

Found by a later tester, a model, in [this fix](bug-one-file-is-read-twice.md). **It is open.**

**How it showed.** Two fresh file systems were shown through one FUSE mount, and got shards of equal size within one tick of the clock. The job committed 100 of 200 keys. 0.6.0 read both.

**Likely cause.** Device, inode, size and times count as proof that two names are one file. Neither bytes nor link counts are compared.

**Test.** The case `pooled-disks-lose-a-file`, which is expected to fail.
