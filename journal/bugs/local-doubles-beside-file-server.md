# `--local` doubles a folder that one node has on disk and another through FUSE

Found by a tester, a model, that tried the fixes.

**How it showed.** One file of 1,000 keys committed as 2,000, with a mount that makes up times of change, as sshfs does. 0.6.0 has it three times.

**Cause.** Only nodes on FUSE took samples by path and first bytes, and all samples include the time of change.

**Fix.** A node on FUSE sends the *looks* of up to 32 files, one of each folder and pattern: path, size, times, and a hash of the first and last 4 KiB. Every other node seeks them among all of its files, and a match
refuses the job. Times are compared only as far as FUSE shows them, and a time of change only if it is later than that of modification. So a copy made by `cp -p` is still read on each node.

**Rejected.** Samples by path from every node. Clusters without FUSE would pay for them, and a small common folder would seldom be in the server's samples.

**Tests.** The case `local-doubles-beside-file-server`. `local-reads-copies-beside-fuse` holds that files which only look alike are all read.

**Cost.** Only if a node has input on FUSE: up to 6 KB to each node, and one more listing there. A true copy at the same path is refused if FUSE shows no time of change that tells it apart.
