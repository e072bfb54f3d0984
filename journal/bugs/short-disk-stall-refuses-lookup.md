# A short stall of the disk refused a long look-up

Found by a tester, a model.

**How it showed.** Two slow downloads had all turns of a node of 64 MiB, whose disk stalled for 3 s. A look-up of 200 KB got 503.

**Cause.** An answer of over 64 KiB waits on the disk. When that was 2 s late, the look-up became a transfer for good, and waited in vain for a turn.

**Fix.** It takes a transfer's turn only if one is free. Otherwise it tries both ways four times a second, for 15 s, and only then queues as a transfer.

**Test.** The case `short-disk-stall-refuses-lookup`.

**Cost.** With a disk that stays unusable and no free turn, the 503 comes after 25 s in place of 10.
