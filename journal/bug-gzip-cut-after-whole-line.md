# gzip that is cut after a member that ends a line commits short

Left by the fix in [bug-gzip-cut-between-members.md](bug-gzip-cut-between-members.md), as its author, a model, noted. **It is open.**

**How it showed.** Six of ten members were left, and the job committed 6,000 of 10,000 keys with exit 0.

**Likely cause.** The bytes are exactly those of a sound, shorter file, so no check of the file alone can tell.

**Test.** The case `gzip-cut-after-whole-line`, which is expected to fail.
