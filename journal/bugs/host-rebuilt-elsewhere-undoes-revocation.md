# Host rebuilt elsewhere undoes revocation

Found by a tester, a model. **It is open.**

**How it showed.** If a destroyed host is rebuilt at a new address, and `cluster sync` runs while only a keeper that missed a revocation is up, the revoked token works again on both, even after the third returns.

**Cause, by the tester's reading.** with `is_moving`, find_quorum (src/cluster/edit.cpp:141) asks for no catalogue, so are_quorum (src/cluster/config_quorum.cpp:26) takes a plain majority: the empty keeper and the stale one. They confirm a second revision 3.

**Fix.** None yet. 0.8.0 has it too. The fix for moved hosts widened that exception.

**Test.** The case `host-rebuilt-elsewhere-undoes-revocation`, which is expected to fail.
