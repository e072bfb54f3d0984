# A rewrite within one second commits as a blend

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** On ext4 with 128-byte inodes, a job committed 43,240 old keys and 556,760 new ones, with exit 0 (2 of 2).

**Cause.** `await_next_tick` waits at most 10 ms before it trusts a file's times.

**Test.** The case `rewrite-within-a-second-commits-blend`, expected to fail.
