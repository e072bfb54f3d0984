# Host rebuilt elsewhere undoes revocation

Found by a tester, a model.

**How it showed.** If a destroyed host is rebuilt at a new address, and `cluster sync` runs while only a keeper that missed a revocation is up, the revoked token works again on both, even after the third returns.

**Cause, by the tester's reading.** with `is_moving`, find_quorum (src/cluster/edit.cpp:141) asks for no catalogue, so are_quorum (src/cluster/config_quorum.cpp:26) takes a plain majority: the empty keeper and the stale one. They confirm a second revision 3.

**Fix.** The exception is gone: only all keepers, or a quorum by the catalogue's rule, confirm a change. Nodes that wait for a move do not serve the catalogue, so if most keepers answer, they are sent the edit unconfirmed, as an `add` without a quorum is. It gives way to any confirmed change.
They start on it, and `sync` then confirms it by the usual rule, or fails and names the absent keepers.

Letting a waiting node report its keeper's records was weighed and not built. It would have to open a folder that the old process may still use. And two renumbered survivors of three could neither `sync`, for want of a quorum, nor `recover`, which refuses an unsent edit.

**Test.** The case `host-rebuilt-elsewhere-undoes-revocation`.

**Cost.** A move with an absent keeper takes two revisions. While the catalogue waits for that keeper, `sync` exits 1 after 10 s, although the nodes run the edit.
