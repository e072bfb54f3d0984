# Over slow links, a large takedown deposes the leader

Found by a later tester, a model. **It is open.**

**How it showed.** 75,000 keys were taken down over links of 10 Mbit/s. `ls` and the takedown failed with "no leader", and the next leader took 27 s. At 100 Mbit/s, other requests only waited 5 s.

**Likely cause.** The leader's thread is blocked for the whole write. The record goes to each keeper as one message, whose call ends after 10 s whatever its size. The keepers then count as out of reach, which ends the term.

**Test.** The case `large-takedown-deposes-leader`, which is expected to fail.
