# A drain hung behind a keeper that was down

Found by a tester (a model).

**How it showed.** `cluster add` made a dead node a keeper to save a rack. The drain of a sound node then waited without saying why.

**Cause.** The catalogue keeps its old keepers until the new ones are filled.

**Fix.** The drain fails at once, and names the node to start or replace. `add` still takes a node that is down if no other saves the rack.

**Test.** `tests/cases/membership/add_makes_dead_node_keeper.py`.

**Cost.** None.
