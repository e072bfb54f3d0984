# A lowered `memory_bytes` was too little for what the cluster had stored

Found by a tester, a model. **It is fixed for edits that are sent while the cluster has a leader.**

**How it showed.** Beside a takedown of 16 MB, `cluster sync` accepted a change from 2G to 64M. After the restart the leader took 105 MiB (3 of 3), and jobs were refused.

**Cause.** The limits on takedowns and on the leader's records are checked as those grow, and nothing checked them as the memory shrank.

**Fix.** The leader's status says how much memory a node needs for what is stored. A command that would send a lower `memory_bytes` than that refuses, and names the figure.

**Left.** Nothing can check an edit while there is no leader, or a new cluster file after a move. The leader then holds all records, as it must, and passes the limit.
Refusing to start would leave no way to lift the takedown. The case is `memory-lowered-while-stopped`.

**Cost.** One more field in the status, and one call for an edit that lowers the memory.

**Test.** The case `lowered-memory-is-passed`.
