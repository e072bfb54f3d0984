# A rewrite within one second commits as a blend

Found by a tester, a model.

**How it showed.** On ext4 with 128-byte inodes, a job committed 43,240 old keys and 556,760 new ones, with exit 0 (2 of 2).

**Cause.** `await_next_tick` waited at most 10 ms before it trusted a file's times.

**Fix.** It takes the file system's step from the time's last digits, and waits until that step has passed. An even second counts as FAT's step of two.
Every file that a job, load or list reads is opened through it. The digests for later nights were safe: they need a time that is 2 s old.

**Left.** The wait goes by the reader's clock. A file server that has whole seconds, and whose clock is behind, makes a fresh file look settled. Waiting regardless of age would cost a second for each file there.

**Tests.** The case `rewrite-within-a-second-commits-blend`, and `FileTimes` in `src/input/one_state_test.cpp`.

**Cost.** On such a file system, input that has just been written waits up to 2 s.
