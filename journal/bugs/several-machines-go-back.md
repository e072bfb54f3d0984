# Several machines that go back together serve the earlier state

Found by a model that read the manual. **It is open, and no fix exists.**

**How it showed.** All three machines returned to earlier copies of their data and cluster folders, and served a key that had been taken down since.

**Cause.** Nothing that the cluster can hear knows of the later writes.

**Why no fix exists.** Take a blackout at the moment of the copies, after which those machines start. They have the same bytes and get the same messages as here, and must serve. A clock does not help, since a blackout may last any time. Only a witness outside those machines tells the runs apart, and that is one more keeper.

A node that returns later could refuse a cluster file and secrets that do not descend from its own. That was not built: the others would still serve the earlier state, and be one machine short as well.

**Test.** The case `several-machines-go-back`, which is expected to fail.
