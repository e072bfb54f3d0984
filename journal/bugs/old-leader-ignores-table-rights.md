# An old leader ignored a token's tables

Found by a tester, a model.

**How it showed.** Through an upgraded node whose leader was still of 0.8.0, a token for one table lifted another's takedowns. No release had this bug.

**Cause.** [The leader now judges those rights](view-rights-go-by-its-name.md), by a field that 0.8.0 ignores, and the two still spoke to each other.

**Fix.** The protocol's version is raised, so they refuse each other.

**Test.** The case `upgrades/old_leader_ignores_table_rights`.

**Cost.** All nodes and clients must be upgraded together.
