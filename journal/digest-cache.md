# Not reading last night's files

**The problem.** On real machines an appended night took 10 s at 1 GB a node. Five of those only read last night's files from disk, to see that they had not
changed. [versions.md](versions.md) had put a cache aside, having timed that read from the page cache.

A node now keeps each whole file's digest under a keyed hash of the machine's boot, and the file's device, inode, size, mtime and ctime. That is right only if every
change after the read sets the ctime to another value.

| A change that would not | Answer | Tested |
|---|---|---|
| An edit that puts the old mtime back | That sets the ctime | Yes, on a cluster too |
| A second edit within one tick of the clock | A file is entered only if its ctime is 2 s old | Yes |
| A store through a mapping, to a page that is dirty already | Dirty pages are written before the read, so the next store faults and sets the times | Yes; it fails without the write |
| The rest of one `write` that began over 2 s ago | `SEEK_DATA` before the read waits for the inode's lock | No |
| A power cut that keeps new blocks and the old inode | Entries end with the boot | No |
| NFS caches times, and tmpfs sets none for a mapping | Only ext4 and XFS are cached | On ext4 and tmpfs |

A change during the read needs no second look: the file has another ctime from then on, so its entry is never found.

| Option | Verdict |
|---|---|
| A table of fixed size on disk, 1 MiB at most | Kept. It outlives the process, takes no memory, and needs no cleaning. A damaged entry matches no file of the base, so keys are compared |
| A read lease, which fails if anyone may write | Exact, but only a file's owner can take one |
| `fdatasync` for the dirty pages | It flushes the device for each file, clean or not |
| Entering only files that are a minute old, and so have been written already | Saves a first night the wait for fresh input to reach the disk, but then the second night reads it all |
| Btrfs too | Its write-back of compressed files can return early, and it was not tried |

The gain was checked by reads and not by time: an unchanged night opens an old file and reads none of it. Shared files that are cut into shares, a client's files and S3
objects are read as before.
