# Lists of parts blocked look-ups while there was no leader

Found by a tester, a model.

**How it showed.** A monitor's `GET /v1/tables/NAME` took all of a node's turns, and its look-ups got 503.

**Cause.** The request waited 30 s for a leader inside a look-up's turn, even after its client had left.

**Fix.** It waits for a leader before it takes a turn, and stops once its client has left.

**Test.** The case `reads/part_lists_block_leaderless_lookups`.

**Cost.** One more call to the leader for each such request.
