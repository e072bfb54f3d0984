# gzip that is cut after a member that ends a line commits short

Left by the fix in [gzip-cut-between-members.md](gzip-cut-between-members.md), as its author, a model, noted. **It is open.**

**How it showed.** Six of ten members were left, and the job committed 6,000 of 10,000 keys with exit 0.

**Cause.** The bytes are exactly those of a sound, shorter file, so no check of the file alone can tell.

**No fix is possible.** Another model checked that argument, and agrees. `head -c` of ten members at the end of the sixth gives the bytes of `cat` of six, and neither format records how many
members follow. The manual promises to read that second file. A job that is given only the file must do the same with both, so it accepts both or breaks that promise.
A cut after the first member likewise leaves an ordinary `.gz`. Only a fact from outside can tell, such as last night's size, which `--max-shrink` uses.

**Test.** The case `gzip-cut-after-whole-line`, which is expected to fail.

After 0.8.0, a lone member is refused too if it ends in mid-line and unpacks to [a power of two](whole-gzip-of-round-size-is-refused.md) of 16 KiB or more. `BlocksThatEndInMidLineAreWholeOnlyIfTheLastIsShort` shows it.
