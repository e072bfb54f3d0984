# An edit of the racks made a dead node a keeper

Found by a tester, a model, that tried the fixes.

**How it showed.** The catalogue then never changed its keepers, though `cluster status` showed them spread, and a later `cluster replace` did not end.

**Cause.** The choice did not know who runs, and the keepers change only once every new one is filled.

**Fix.** An edit of the racks chooses among nodes that answer. `add` and `drain --undo` do too, counting their own node, and take one that is down only if a rack is fatal without it, since it may be about to start.
While such a node is awaited, `replace` of another keeper fails at once and names it.

**Tests.** The case `rack-edit-makes-dead-node-keeper`, and `test_replace_does_not_wait_for_an_added_keeper_that_is_down`. The choice of `add` and `drain --undo` has no test of its own.

**Cost.** These commands call all nodes first, which takes up to 1.5 s. An edit is refused if only a node that is down can make the number of keepers even.
