# Jobs that waited for a node all run at once

Found by independent testing of 0.6.0, by a model.

**How it showed.** 300 jobs resumed together, and a node of 64 MiB reached 74.

**Cause.** A waiting job did not count towards the three that may run, and nothing held it back later.

**Fix.** A job that waits gives up its place, and queues for one again by its priority. Without a place it makes no plan, and starts sorts only while it is still blocked. A job that has a plan cannot give up what its nodes hold for it, so at most four of those wait uncounted.

**Rejected.** Not advancing a job that lacks a place would deadlock if it holds slots, and it would miss a node's return and so call that node crashed. A limit on started jobs would let a few that wait for one node hold up all other tables.

**Cost.** Seven jobs that have plans and cannot go on hold up the rest until their patience ends. A job without a place shows as running, and its phase says what it waits for.

**Test.** The case `waiting-jobs-all-run`.
