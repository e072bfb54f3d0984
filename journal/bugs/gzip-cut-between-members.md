# gzip that is cut between members commits half a key

Found by independent testing of 0.6.0, by a model.

**How it showed.** Six of ten members committed, and the last key was half a line.

**Cause.** What is left is a valid file. Only BGZF has an end marker.

**Fix.** A packer that works in blocks makes all members but the last of one size. So a file is refused if it ends without LF, in a member of at least 16 KiB that is as long as the one before it. The same goes for zstd frames.

**What cannot be caught.** A cut after a member that ends a line, or after the first member, leaves bytes that are exactly those of a sound, shorter file. Refusing every file of several members without a last LF
was rejected: `cat a.gz b.gz` makes those from sound files. `--max-shrink` guards against a large loss.

**Tests.** The case `gzip-cut-between-members`; `src/input/awkward_input_test.cpp`.

**Cost.** A whole file without a last LF is refused if its length is a multiple of the block, which for blocks of 64 KiB is one in 65,536. The message says to add the LF.
