# A lost rack slowed its neighbour's look-ups

Found by a tester, a model.

**How it showed.** While a rack of three hosts was silent, look-ups on the host listed before it took 3 to 6 s. It came with [the check for frozen clocks](frozen-vm-serves-stale-reads.md).

**Cause.** A node compared its clock only with the next three machines. If none answered, every request put its leases in doubt.

**Fix.** After two neighbours it asks the keepers, of which some answer as long as it can have a lease at all. One that was late is asked last for 5 s. A request still waits for the latest doubt, but doubts now follow one another only on a node that is cut off.

**Test.** The case `lost-rack-stops-neighbours-lookups`.

**Cost.** While its neighbours are silent, a node brings its checks to a keeper.
