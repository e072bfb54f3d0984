# Lost rack stops neighbours lookups

Found by a tester, a model. **It is open.**

**How it showed.** While a rack of three or more hosts is silent, HTTP look-ups on the healthy host listed just before it take 3 to 6 s instead of 2 ms, and some connections are dropped. It came with a fix since 0.8.0.

**Cause, by the tester's reading.** src/http/clock_witness.cpp:17. `witnesses_of` always takes the next three machines in the file, even if all are down and in one rack. Each comparison then waits kPatienceMs (line 75), and sets `clock_doubted_ms`. src/http/gateway.cpp:94 waits for a renewal after the *latest* doubt and not after the request's own, so later requests also hold up earlier ones.

**Fix.** None yet.

**Test.** The case `lost-rack-stops-neighbours-lookups`, which is expected to fail.
