# A job outlasted its patience if a node did not know its leader

Found by the project's own run of the cases.

**How it showed.** n0 could not store the cluster file that added n4, and n4 came to lead. A `--local` job with `--patience 20s` had not ended after two minutes. The leader logged "n0: the job's plan is gone".

**Cause.** There were two. A node went only by the file on its disk, so n0 could not call n4. And it reported that as a plan that had gone with its leader, not as a call that failed.
The leader gives up a node that sends no heartbeats only if its calls fail, so n0 stayed up. Each range failed after 6 s and was begun again, which restarted the patience, until one would have failed 30 times.

**Wrong guess.** That the failure [no longer counted](leader-lost-as-plan-spreads.md). It did, but slowly.

**Fix.** A node that cannot store a newer file runs with it from memory, and still does not lead. One that cannot even fetch it fails the call like any to a node out of reach, so it is given up and the job's patience runs.

**Tests.** The cases `stale-node-under-added-leader` and `stale-node-outlasts-patience`, which both hung before. The second had once ended by chance. `stale-leader-drops-added-node` is as it was written again, and has no mark.

**Cost.** None.

**Since then.** Such a node's [HTTP server](stale-node-fails-http.md) and its etcd member go by the file in memory too. The case `stale-node-runs-no-etcd-member` moves a member to such a node.
