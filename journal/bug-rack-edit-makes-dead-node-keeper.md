# An edit of the racks makes a dead node a keeper

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** The catalogue then never changed its keepers, though `cluster status` showed them spread, and a later `cluster replace` did not end.

**Likely cause.** `respread_keepers` picks with `next_machine`, which does not know who runs, and `next_config` waits for every wanted keeper.

**Not yet tried.** It could choose among running nodes, as `replace` does. `drain --undo` and `cluster add` choose the same way.

**Test.** The case `rack-edit-makes-dead-node-keeper`, expected to fail.
