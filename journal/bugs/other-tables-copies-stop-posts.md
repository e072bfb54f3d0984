# Other tables copies stop posts

Found by a tester, a model. **It is open.**

**How it showed.** While a node that holds several tables is drained, posts to another table get 503 after a minute, although that node holds nothing of it.

**Cause, by the tester's reading.** Each stored version or dataset orders three copies a node (src/job/copies/replica_repairer.cpp:10), marked as repairs (line 164), with no limit across tables. They run on `copies_`, of at most threads + 7 workers (src/node/node.h:91), and each new one goes ahead of all ordinary work (src/base/workers.cpp:36). A post's chunk copy and its check of the base are ordinary work on that pool (src/node/routes/files.cpp:23,43), so they starve. By reading, and by the run with the wider pool.

**Fix.** None yet.

**Test.** The case `other-tables-copies-stop-posts`, which is expected to fail.
