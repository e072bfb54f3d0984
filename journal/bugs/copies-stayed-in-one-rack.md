# Both copies of a range stayed in one rack

**How it showed.** Found by independent testing of 0.6.0 (a model). One of two racks was down during a merge. After its return, some ranges stayed `not rack-safe` for good.

**Cause.** A segment and its deltas on one node move together, to a node that is apart from all their second copies. With those in both racks there is no such node. The other holder could have moved, but only
one of the two was ever asked.

**Fix.** If the first cannot move, the other does. If neither can, as after a second merge, just the files that are too close move.

**Tests.** The case `copies/stuck-in-one-rack`, and `CopiesMoveApartThoughTheirFamiliesHaveSecondCopiesInEveryRack` in `src/job/rebalancer_test.cpp`.

**Cost.** Versions that are split so share fewer files on that node.
