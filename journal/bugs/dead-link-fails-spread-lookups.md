# A dead link to the leader hung look-ups of a spread table

Found by a tester, a model.

**How it showed.** They took 60 s and failed, and the node's other look-ups got 503.

**Cause.** The client inside a node took no relays, and only the leader could say where a spread copy is.

**Fix.** That client's calls in the control lane now go round a dead link as the node's own do, and [keepers answer that question too](spread-reads-wait-for-election.md). Its keys are never relayed. A look-up whose holders and spread copy are all silent still keeps its turn until the range counts as lost.

**Test.** The case `dead-link-fails-spread-lookups`.

**Cost.** The second hop of such a call counts as upkeep.
