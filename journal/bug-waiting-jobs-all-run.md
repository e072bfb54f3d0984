# Jobs that waited for a node all run at once

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** 300 jobs resumed together, and a node of 64 MiB reached 74.

**Likely cause.** A waiting job does not count towards the three that may run, and nothing holds it back later. Simply not advancing it would deadlock, since it may hold slots that it gives up only when advanced. It needs a state in which it starts no new work.

**Test.** The case `waiting-jobs-all-run`, expected to fail.
