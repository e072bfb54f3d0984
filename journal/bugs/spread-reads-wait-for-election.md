# Reads of a spread table that had lost a node waited for an election

Found by a tester, a model.

**How it showed.** With etcd paused, some look-ups had no answer after 45 s.

**Cause.** Only the leader knew where recovery files are.

**Fix.** A keeper that stands in now lists them with the segments, and asks their holders which sources they cover (`src/node/serving/holdings.h`).

**Test.** The case `spread-reads-wait-for-election`.

**Cost.** One more kind of call between nodes. In one run, the slowest look-up took 3.4 s.
