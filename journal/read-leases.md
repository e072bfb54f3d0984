# Look-ups without the leader

## The problem

Every read opened its table at the leader. On 256 machines that capped the cluster at 4,500 look-ups a second. When the leader died, all reads stalled for over 4 s, and without etcd there were none.
A cache must not cost the promise that a read sees every commit, rollback, `rm` and takedown that was confirmed before it began. The fault harness asks for more: no read may go back behind an earlier read.

## Who gives the lease

These were weighed by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Each batch of look-ups asks a quorum of keepers for their last write, as Raft's read index does | Needs no clock, but six keepers would take the leader's place as the limit |
| The leader gives leases, and the keepers do while there is none | Two mechanisms. And no keeper can know that there is no leader, so the leader must hear of their leases anyway |
| Reuse the 20 s lease on secrets | Every node always holds that one, and it is waited out, never recalled. A commit would call all of 1,000 nodes, and wait 20 s after any death, with no reader anywhere. It also counts restored keepers |
| **The keepers always give it, and only to nodes that have readers** | The leader's death changes nothing, and a cluster without readers sends nothing more. It rides on the polls that keepers already answer from memory |

Tokens still end by their own lease, which needs no leader either.

## The protocol

It is in `src/catalog/keepers/read_lease.h`. A *visible* write is one to a table, view or takedown.

1. A node with readers polls the keepers every 0.5 s. Each notes the node for 2 s, and names its last visible write. A write quorum of such answers is a lease. The node uses a cached view only if it is as late as all of those writes.
2. A keeper that syncs a visible write tells the leader whom it has noted.
3. The leader *recalls* each of those leases with one small call, or waits for its end. Only then does it show the new state, and confirm the write.

The lease's quorum and the write's share a keeper. If that one had the write first, the lease names it. Otherwise the leader learns of the lease. A new leader does step 3 for its first write, while the nodes assemble,
because its predecessor may have died before it.

A recalled node asks the leader, and all of its look-ups that began before the question share the answer. Until step 3 ends, that answer is the old state. So a dead lessee delays one change by up to 2 s, and no read.
To show the new state at once would let a node that is still to be recalled go back behind it. To make reads wait would stall them all for a lease.

**Old disks and snapshots.** A keeper counts only once a leader has found its present process up to date, and a quorum must name one term. With three or five keepers its [watch](bugs/snapshot-with-memory-undoes-a-write.md) must be unbroken too.
That is stricter than an election. The price is that after most keepers restart, reads need one election. A keeper that has just started has forgotten whom it noted, so for one lease it names every node.

**Clocks.** No two need agree on the time. Their rates must be within 3%, and the boot clock must count every pause, as it does for a stopped process or a suspended machine. A hypervisor that freezes the guest's clock breaks that,
and such a node may answer from an old view for up to 2 s after it resumes. Asking the wall clock too would not close that: it is frozen with the others, and is set only later, while the requests that waited are answered at once. Only a round trip for each look-up would.
With three or five keepers, none may be restored with its memory within a lease of a poll that it answered.

## With no leader

A lease keeps a warm node going. But a node may have had no reader yet, or have just been recalled, and `cat` has no cache at all. So a keeper *stands in*: it reads the version from its own log, has a quorum vouch for that state,
and asks all nodes which segments they hold. Keeping views warm on the keepers was rejected, since they would always hold leases, and each commit would cost them a view.

A write that a quorum has may still be waiting for its recalls. So keepers vouch for it only once the leader has called it *settled*, or after a lease and 8 s, by when that leader has stopped showing the old state.
If a leader dies within those few milliseconds, nodes without a current view wait for the next.

At first a keeper was asked whenever the leader was 60 ms late. Under appends, a busy leader would have had keepers read their logs again for each version. Now the client first asks the leader's node whether it is there.

| The leader is paused; 4 nodes, 1,000 look-ups a second | Longest wait |
|---|---|
| First version | 2.6 and 3.2 s |
| A reader that has just asked its only holder no longer asks the leader, too, where the range is | 0.11 and 0.13 s |
| As kept, with TLS on links of 100 Mbit/s, at a load of over 100 | 0.12, 0.14, 0.21 and 0.22 s |

A new leader's first write used to count as visible. All of 128 nodes then asked a keeper at once, and waited up to 0.74 s. They now keep their views, unless the leader has gone on without some writes. That was not timed again among so many.

## What a change costs

A whole view takes about 110 bytes a range. Sent to each of 256 nodes, that is 70 MB, or 6 s of the leader's link. Fetching single ranges would keep the leader's core full for minutes after each night.
So a node holds an *outline* with a checksum for each group of 64 ranges, and fetches a group when it first needs it. Among more than 16 nodes, one node fetches each group for all others. An unchanged group is not fetched again.

Opening a table pins its version for 30 s. With ten commits a second that would keep 300 versions, so an outline pins its version for only a second after it is dropped. A look-up that outlives its version begins again as a transfer, which pins as before.

## Checks

`tests/simulation/read_leases_test.cpp` runs the real classes among simulated nodes whose clocks drift, with cuts, pauses, restarts and elections. It also plants four flaws, and finds stale reads for each: no recall, none by a new leader,
trust in a keeper that has just started, and vouching for an unsettled write. It does not take a keeper back in time.
Seed 379 found a stand-in that showed a write which the next term had gone on without. Real keepers would have refused, since their configs name the term, but the rule now checks the term itself. 3,000 seeds pass.

The `leased_*` cases of the fault harness record look-ups on every node of a real cluster, and hold each against all changes and reads that ended before it began. One caught the stall in the table above.
Another failed by its own fault: on three machines it cut a second one off before the first had caught up, which is a documented limit. A wait for that was added, and taken out again, since it eased all the other cases too.
Without it that case failed one run of two, where the second cut came 1.5 s after the first had healed. By the code, the two that stayed were then still on record as the only quorum, and only both can end that.

## Left

- `cat` still asks the leader first, and so do downloads, look-ups of a missing table, and those of a range that has no holder.
- A node that reaches the keepers but cannot be called still delays [two changes a minute](bugs/uncallable-reader-delays-changes.md).
- A leader that dies before it settles a write keeps the keepers from opening tables. In one run on five machines, with etcd's port closed, `cat` took 9.6 s in place of 0.02. An uncallable reader held that write open, so the window can be as long as a lease. [No fix can remove that wait](bugs/unsettled-write-holds-reads.md).
- A node that is told to stop could give its lease back.
