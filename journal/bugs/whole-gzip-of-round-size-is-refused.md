# A sound gzip file of a round size was refused

Found by a tester, a model, in a fix that was not yet released.

**How it showed.** A lone member of 37 times 16 KiB without a last LF was called cut short.

**Cause.** [A new check](gzip-cut-after-whole-line.md) suspected every multiple of 16 KiB, which would fail nearly half of all jobs on 10,000 such files.

**Fix.** It suspects only powers of two.

**Test.** `input/whole_gzip_of_round_size_is_refused`.

**Cost.** A sound file of just such a size, without a last LF, is still refused. The message says to add the LF.
