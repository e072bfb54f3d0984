# A live node behind a restarted proxy was called crashed

**Found by** a later tester, a model. It came with a fix made after 0.6.0, and was in no release.

**How it showed.** One node's traffic passed a TCP proxy, which was down for 8 s in mid-exchange. No node ended, but the report named that one under `crashed`, which lifts the byte bound. The keys were right.

**Cause.** The leader took an orderly close, silence and a refused connection as proof that a process had ended. A proxy or tunnel that stops gives the same.

**Fix.** That rule is gone, since nothing that TCP shows tells the two apart. As in 0.6.0, the bound is lifted only by a restart or by silence for all of `--patience`, and the fault tests' checker demands that again.
Nodes still close connections to one another with a reset, because the meter relies on it to leave out unsent bytes.

**Tests.** The cases `live-node-called-crashed` and `firewall-is-no-crash`.

**Cost.** One dead node could cost a small job all of `--patience` again, until [that was fixed in another way](dead-node-costs-all-patience.md).

**The case was too strict.** It later failed once more, on a loaded machine, where the job went round the node and committed before the node was heard again.
The manual says that a node which is down and given up at the verdict is named, and the leader cannot know that it will return. So the case now allows that name only if the job ended before the node was back.
It demands the bound in any event, which it did not before, and goes on until a job has outlasted the absence.
