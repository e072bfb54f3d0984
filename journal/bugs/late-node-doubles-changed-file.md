# A late node reads common files again if they have changed

Found by a tester, a model, that tried the fixes.

**How it showed.** A `--local` job on a common file waited for a node, the file got one more line, and every key committed twice.

**Cause.** Every sample included the file's size and times, so the late node's matched none of the earlier ones.

**Fix.** Four more samples hash only a path and its inode number. That cost 32 bytes a listing.

**Later.** That missed files that were replaced, and [another fix](late-node-doubles-replaced-files.md) took its place.

**Test.** The case `late-node-doubles-changed-file`.
