# A late node reads common files again if they have changed

Found by a tester, a model, that tried the fixes.

**How it showed.** A `--local` job on a common file waited for a node, the file got one more line, and every key committed twice.

**Cause.** Every sample included the file's size and times, so the late node's matched none of the earlier ones.

**Fix.** Four more samples hash only a path and its inode number. That cost 32 bytes a listing.

**What is left.** If every common file is replaced by a new one meanwhile, or lies on FUSE, nothing matches. That is read from the code. A path alone would refuse hosts that each have their own files under one name.

**Test.** The case `late-node-doubles-changed-file`.
