# Spread reads wait for election

Found by a tester, a model. **It is open.**

**How it showed.** If a table that is not yet mirrored loses the leader's node, look-ups of that node's ranges hang until there is an election.

**Cause, by the tester's reading.** `OpenTable::locate_spread` (src/client/reading/open_table.cpp:115) can ask only the leader where the spread copy is (by reading; the control agrees).

**Fix.** None yet.

**Test.** The case `spread-reads-wait-for-election`, which is expected to fail.
