# Another account's mapped write commits as a blend

Left by the fix in [mapped-writes-commit-as-a-blend.md](mapped-writes-commit-as-a-blend.md), as its author, a model, noted.

**How it showed.** The file was rewritten once, between the reads of two nodes. The job exited 0 with keys of both states.

**Cause.** tmpfs sets no time for such a write, and a node may not inspect another account's mappings. It reads its piece twice, which shows nothing if the writer rests meanwhile.

**Fix.** The earlier verdict, that only the bytes can show such a write, is right, but it did not follow that nothing can be done. The node that lists shared files takes a checksum of those on tmpfs.
Each node that has read its share takes it again, and compares. A `--local` file has one reader, for which reading twice is enough.

**Left.** A writer that changes bytes during both reads of a piece, in the same way, and puts them back before the checksum.

**Test.** The case `resting-mapped-write-commits-blend`.

**Cost.** With `--shared` on tmpfs, every node reads all of the input once more. That was not timed.
