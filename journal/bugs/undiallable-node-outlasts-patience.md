# A `--local` job waited for ever for a node that could not be dialled

Found by a tester (a model). It outlived [an earlier fix](undiallable-node-costs-a-job.md).

**How it showed.** A follower dropped all packets to its port. After 85 s a job with `--patience 5s` still ran and named no cause, and the node was shown as up.

**Cause.** `ss` showed two reasons why the time that calls had gone unanswered kept starting anew. The node resent a reply that it never saw acknowledged, which counted as hearing from it. And each dial ends after 10 s, while the leader waits 20 s for a node that only `--local` jobs need.

**Fix.** That time now adds up over connections while a call is open, until a reply comes, a connection is no longer silent, or a relay is found.

**Test.** The case `undiallable-node-outlasts-patience`, whose job now failed after 32 s, naming the node.

**Cost.** A lock for each reply in the control lane.

**A listing that cannot be paid for.** If resets had spent the bytes for asking a node again, the job waited with no end, and named no cause. A fixer found that by reading. The job now holds an audit, says what it waits for, and fails after `--patience`. `tests/simulation/recovery_test.cpp` has the test.
