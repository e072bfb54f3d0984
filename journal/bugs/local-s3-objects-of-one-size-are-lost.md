# `--local` on S3 reads only one node's objects if they look alike

Found by a tester, a model. It came with [the reading of common files once](one-file-is-read-twice.md), and was never released.

**How it showed.** `--local 's3://crawl/in/{node}/*'` committed 1,300 keys of 3,900. The nodes' objects had one size and the same first 4 KiB. With one small object alike, a sound job was refused.

**Cause.** An object was sampled like a file on FUSE. It has no inode, times or real path, so only its size and first bytes were left.

**Fix.** An object is known by its URL and ETag, in the place of network file systems. Nothing of it is read for that.

**Test.** The case `local-s3-objects-of-one-size-are-lost`, also with the variant `small`.

**Cost.** None.
