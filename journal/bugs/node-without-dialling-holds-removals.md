# A node that cannot dial out holds up a job with removals

Found by a tester, a model, that checked a record of clients against the promises. **It is open, and no fix was tried.**

**How it shows.** One follower cannot open connections. An upload of 8 MB with `--remove` took 32 to 51 s in 6 of 13 jobs, and 1 s otherwise. The tables were right, and the logs blamed that node's disk.

**Cause.** Not confirmed. By the logs, the node waits for the removal list, which it cannot fetch.

**Test.** The case `node-without-dialling-holds-removals`, marked. It depends on which node gets the work, so it can miss.
