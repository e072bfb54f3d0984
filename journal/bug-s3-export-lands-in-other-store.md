# An export to S3 lands in another store

Found by a model, by reading the code.

**How it showed.** One node of four had the endpoint of a second MinIO with the same bucket. Of 24 exports, 3 exited 0 with nothing in the right store, and 4 failed with "has disappeared".

**Cause.** Only a draft in a folder was checked for being the same on all nodes. Parts were never split over two stores with exit 0, as had been guessed: the node that publishes misses their receipts. But one node can do a whole small export.

**Fix.** The same check for S3: a node gets work only once it finds a mark that was just put into the draft, and a second machine must find it. One machine is enough if the others reach no store at all, as before.

**Tests.** The cases `s3-export-lands-in-other-store` and `s3-export-needs-one-machine`.

**Cost.** One PUT for each export, and one HEAD for each node.
