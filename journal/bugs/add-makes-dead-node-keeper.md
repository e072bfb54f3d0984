# A drain hung behind a keeper that was down

Found by a tester (a model).

**How it showed.** `cluster add` made a dead node a keeper to save a rack. The drain of a sound node then waited without saying why.

**Cause.** The catalogue keeps its old keepers until the new ones are filled.

**Fix.** The drain fails at once, and names the node to start or replace.

`add` itself takes a node that is down only if it may be a host that has yet to start, since several may be added before any is started. It must then be among the last in the file, with none after it that runs, and nobody must have heard from it.

A first version asked only the leader, which [forgets](add-takes-newest-host-for-unstarted.md).

**Test.** `tests/cases/catalogue/add_makes_dead_node_keeper.py`.

**Cost.** Such an `add` asks the leader, for up to 2 s, and may leave a rack that it warns of.
