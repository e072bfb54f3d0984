# `--local` on pooled disks reads only one node's file

Found by a tester, a model, that tried the fixes.

**How it showed.** Three nodes each had a shard on one FUSE mount that pools their disks. 100 of 300 keys committed, with no word. It was new with the reading of common files once; 0.6.0 commits all.

**Cause.** The shards had equal inode numbers, sizes and times, so the nodes' samples matched, and so did the sum that spares a comparison.

**Fix.** On a file system whose inode numbers prove nothing, that sum includes the real paths, so no listing is dropped without a comparison. Such a sample matches another of its kind only together with the file's first bytes.

**Cost.** Up to 32 more reads of 4 KiB and 32 more hashes on such a node. Two mounts of one store under different paths are refused, where they were read once.

**Test.** The case `local-pooled-disks-lose-a-file`.
