# Over slow links, a large takedown deposes the leader

Found by a later tester, a model. **It is open.**

**How it showed.** 75,000 keys were taken down over links of 10 Mbit/s. `ls` and the takedown failed with "no leader", and the next leader took 27 s. At 100 Mbit/s, other requests only waited 5 s.

**Likely cause.** The leader's thread is blocked for the whole write. The record goes to each keeper as one message, whose call ends after 10 s whatever its size. The keepers then count as out of reach, which ends the term.

**What a fix needs.** Read from the code, and not built. `KeeperGroup::ask` allows more time for a large message, but `call_peer` in `src/node/node.cpp` still ends each call after 10 s. That alone is not enough: in one run `ls` failed after 31 s because the leader had not answered.
Only the opening of a table is answered during a write, and the command that adds the takedown waits just 30 s. So the list must be stored in pieces, between the leader's other work, and then be put in force by one small write.

**Test.** The case `large-takedown-deposes-leader`, which is expected to fail.
