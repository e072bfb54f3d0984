# The ids of recent appends can refuse new ones

Found by [a check of appends](../checking-reads-and-appends.md), by a model. **It is open.**

**How it showed.** At `64M`, appends were refused after 60,862 posts in under ten minutes.

**Cause.** Each id must be known for ten minutes, and is in the leader's memory for that time. They may take a 16th of it.

**Fix.** None was tried. Forgetting ids sooner would double repeats. Posts with no request id could be forgotten sooner, but the others would need a store on disk beside the catalogue.

**Test.** `AppendLogTest.KeepsUpWithTwoHundredPostsASecondOnTheLeastMemory`, which expects the failure.
