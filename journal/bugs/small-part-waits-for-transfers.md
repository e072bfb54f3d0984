# A small table or part waited for slow downloads

**Found by** a tester (a model). A table of six bytes got 503 after 10 s.

**Cause.** A read without bounds was a transfer, whatever its size.

**Fix.** It begins as a look-up, and becomes a transfer as soon as the table or part is known to be over 4 MiB, or it would have to wait for a range. A look-up does not put its answer on a disk that is known to hang.

**Test.** The case `small-part-waits-for-transfers`.

**Cost.** A large download opens its table twice, the first time in a look-up's turn.
