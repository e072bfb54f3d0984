# A live node behind a restarted proxy was called crashed

**Found by** a later tester, a model. It came with a fix made after 0.6.0, and was in no release.

**How it showed.** One node's traffic passed a TCP proxy, which was down for 8 s in mid-exchange. No node ended, but the report named that one under `crashed`, which lifts the byte bound. The keys were right.

**Cause.** The leader took an orderly close, silence and a refused connection as proof that a process had ended. A proxy or tunnel that stops gives the same.

**Fix.** That rule is gone, since nothing that TCP shows tells the two apart. As in 0.6.0, the bound is lifted only by a restart or by silence for all of `--patience`, and the fault tests' checker demands that again.
Nodes still close connections to one another with a reset, because the meter relies on it to leave out unsent bytes.

**Tests.** The cases `live-node-called-crashed` and `firewall-is-no-crash`.

**Cost.** [One dead node can cost a small job all of `--patience`](bug-dead-node-costs-all-patience.md) again.

**Still open in part.** The case later showed its bug once more, on a loaded machine. By the logs, the job went round the node and committed at the end of the 8 s, before the node was heard again.
A node that is absent at the verdict is named in `crashed`, as in 0.6.0 and as the manual says; the bound held. The case does not tell that from a lifted bound, so it is unchanged, and marked as one that can miss.
