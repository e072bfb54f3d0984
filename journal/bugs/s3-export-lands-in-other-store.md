# An export to S3 lands in another store

Found by a model, by reading the code.

**How it showed.** One node of four had the endpoint of a second MinIO with the same bucket. Of 24 exports, 3 exited 0 with nothing in the right store, and 4 failed with "has disappeared".

**Cause.** Only a draft in a folder was checked for being the same on all nodes. Parts were never split over two stores with exit 0, as had been guessed: the node that publishes misses their receipts. But one node can do a whole small export.

**Fix.** The same check for S3: a node gets work only once it finds a mark that was just put into the draft, and most of the machines that are up, at least two, must find it. Otherwise another machine opens the draft.

**Failed attempt.** At first any two machines were enough, or one if the others reached no store. A tester, a model, broke both: two stale machines of six confirmed each other, and so did one alone while the right store was away for 8 s. Each exited 0 with all files in the other store. An outage of the right store cannot be told from a wrong address, so such an export must fail.

**Tests.** The cases `s3-export-lands-in-other-store`, `two-nodes-export-to-other-store`, `s3-outage-sends-export-astray` and `s3-export-needs-most-machines`.

**Cost.** One PUT for each export, and one HEAD for each node. An export fails if half of the machines that are up cannot reach the store.
