# `--local` doubles a folder that one node has on disk and another through FUSE

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** One file of 1,000 keys committed as 2,000, with a mount that makes up times of change, as sshfs does. 0.6.0 has it three times.

**Cause.** Only nodes on FUSE take samples by path and first bytes, and all samples include the time of change.

**Not yet tried.** Every node could send a few samples by path, size and time of modification, to be compared only with those of FUSE nodes.

**Test.** The case `local-doubles-beside-file-server`, expected to fail.
