# A node that cannot dial out holds up a job with removals

Found by a tester, a model, that checked a record of clients against the promises. **It is open, and no fix was tried.**

**How it shows.** One follower cannot open connections. An upload of 8 MB with `--remove` took 32 to 51 s in 6 of 13 jobs, and 1 s otherwise. The tables were right, and the logs blamed that node's disk.

**Cause.** Not confirmed. A second model ran the case again. Release 0.8.0 showed it in 1 job of 30, whose logs were not kept, and today's code in none of 45.
All other jobs took 12 to 15 s: the node cannot send heartbeats, is declared lost after 4 s, and its input is sorted elsewhere 7 s later, as for any lost node. By reading, a node that is still heard would wait 30 s for the leader to locate the lists, which fits the slow jobs.
A third model saw no slow job in 12 more, nor in 3 where the node kept its open connections.

**Test.** The case `node-without-dialling-holds-removals`, marked. It depends on which node gets the work, so it can miss.
