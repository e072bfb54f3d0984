# Not reading last night's files

**The problem.** On real machines an appended night took 10 s at 1 GB a node. Five of those only read last night's files from disk, to see that they had not
changed. [versions.md](versions.md) had put a cache aside, having timed that read from the page cache.

A node now keeps each whole file's digest under a keyed hash of the machine's boot, and the file's device, inode, size, mtime and ctime. That is right only if every
change after the read sets the ctime to another value.

| A change that would not | Answer | Tested |
|---|---|---|
| An edit that puts the old mtime back | That sets the ctime | Yes, on a cluster too |
| A second edit within one tick of the clock | A file is entered only if its ctime is 2 s old | Yes |
| A store through a mapping, to a page that is dirty already | Unless a read lease shows that the file has no writer, dirty pages are written before the read, so the next store faults and sets the times | Yes; it fails without the write |
| The rest of one `write` that began over 2 s ago | `SEEK_DATA` before the read waits for the inode's lock | No |
| A power cut that keeps new blocks and the old inode | Entries end with the boot | No |
| Another file system in the same place, such as an edited copy of the disk | Entries end with the mount, which is named by the inode of its folder in `/sys/fs`. The UUID is copied too, and a mount's id is unique only since Linux 6.8 | Yes; 0.4.0 fails it |
| NFS caches times, and tmpfs sets none for a mapping | Only ext4 and XFS are cached | On ext4 and tmpfs |

A change during the read needs no second look: the file has another ctime from then on, so its entry is never found.

| Option | Verdict |
|---|---|
| A table of fixed size on disk, 1 MiB at most | Kept. It outlives the process, takes no memory, and needs no cleaning. A damaged entry matches no file of the base, so keys are compared |
| A read lease, which fails if anyone may write | Exact, but only a file's owner can take one. So it is tried first, and spares fresh input the wait for the disk |
| `fdatasync` for the dirty pages | It flushes the device for each file, clean or not |
| Entering only files that are a minute old, and so have been written already | Saves a first night the wait for fresh input to reach the disk, but then the second night reads it all |
| Btrfs too | Its write-back of compressed files can return early, and it was not tried |

## A file that changes while nodes share it

Release 0.4.0 compared only size and mtime once a node had listed a file, so an edit that put the mtime back committed as a blend. A node now compares the ctime too.
Nodes that see copies of shared files have other ctimes than the lister, and theirs must precede the job.

The blend could also last. A share's last line runs past its last block, so a reader sorted old bytes that its neighbour then digested as new ones, and the version claimed the new file.
Times cannot rule that out on tmpfs. So each reader now adds a sum over the bytes that it took but did not digest, and subtracts one over those that it digested but did not take. The sums
cancel if all saw the same, which keeps the digests that 0.4.0 stored. Digesting by lines would have made them useless.

## The gain

The gain was checked by reads and not by time: an unchanged night opens an old file and reads none of it. Shared files that are cut into shares, a client's files and S3
objects are read as before.
