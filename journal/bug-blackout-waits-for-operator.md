# Three machines that lose one in a blackout, or four that lose two, wait for an operator

A documented limit, which a later tester, a model, showed on real processes. **It is open.**

**How it showed.** `cat` exited 1, and named the missing nodes and the command. After `cluster recover` the table was whole.

**Likely cause.** The catalogue wants three sound keepers of three, or two that have not restarted. Four keepers need three for any write. [The other limits, checked](bug-snapshot-with-memory-undoes-a-write.md#the-other-limits-checked) says which of these waits are forced.

**Test.** The cases `blackout-waits-for-operator` and `four-machines-lose-two`, which are expected to fail.
