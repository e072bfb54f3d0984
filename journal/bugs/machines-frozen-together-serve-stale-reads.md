# Machines that are frozen together serve stale reads

Left by [the fix for one frozen machine](frozen-vm-serves-stale-reads.md), as its author, a model, noted. **It is open.**

**How it shows.** Two of six machines, which follow each other in the cluster file, are frozen with their clocks for just as long. A takedown is confirmed meanwhile. The first look-up after they resume gave the hidden key, in three runs of three. Tokens' leases are judged in the same way.

**Cause.** A node checks its clock against one other machine's, and that one has lost the same time.

**Attempts.** A node now doubts its leases as soon as any machine's reply shows a clock that has run on, even if another agrees with its own. That cannot help a look-up whose only calls go to frozen machines, as in the case.

No check of that kind can close it. Suppose that all machines which a look-up hears from, directly or not, can be missing from a write quorum. Then they may all have been frozen while a change was confirmed, and they see just what they would have seen with no freeze and no change. So each look-up would have to hear from enough keepers to meet every write quorum, which is three of five or six. All look-ups of a cluster would then rest on its keepers again, and would stop when those are slow. Passing such calls through a tree of nodes might grow with the cluster, at two more round trips for each look-up. That was not built.

On three or four machines it cannot happen, since no change is confirmed without two of them.

**Test.** The case `machines-frozen-together-serve-stale-reads`, marked.
