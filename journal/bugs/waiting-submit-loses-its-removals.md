# A job that waited through a restore committed without its removals

**How it showed.** Found by a tester (a model). A client had stored its `--remove` list, and was waiting for the leader to accept its job on shared input. The cluster was restored from a backup. The job then committed with all 500 listed keys, and so did the next night.

**Cause.** The leader took a job with no record of a load for one that had uploaded nothing, and ignored the list that came with the offer.

**Fix.** An offer with an upload or with removals is refused if its load is not on record. The client exits 1, and is told to run it again.

**Test.** The case `waiting-submit-loses-its-removals`.

**Cost.** None known.
