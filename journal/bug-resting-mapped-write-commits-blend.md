# Another account's mapped write commits as a blend

Left by the fix in [bug-mapped-writes-commit-as-a-blend.md](bug-mapped-writes-commit-as-a-blend.md), as its author, a model, noted. **It is open.**

**How it showed.** The file was rewritten once, between the reads of two nodes. The job exited 0 with keys of both states.

**Likely cause.** tmpfs sets no time for such a write, and a node may not inspect another account's mappings. It reads its piece twice, which shows nothing if the writer rests meanwhile.

**Test.** The case `resting-mapped-write-commits-blend`, which is expected to fail, and can miss.
