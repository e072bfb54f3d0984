# A byte bound with no escape

**The problem.** In 0.3.0 a job that could not pay to repeat work declared a healthy node lost, which switched the bound off. So did
any 4 s of silence, and any change of leader. With no process killed, 13 of 45 faulted jobs passed the bound, by up to 15 times.
[byte-bound-proof.md](byte-bound-proof.md) has today's rules. All times here are from a shared machine of 32 cores at a load of 50 to 145,
and are noisy.

## What each change gains

| Change | Gain |
|---|---|
| Tails stay `replication` when sent again | Most of the excess, which was tails. Recovery files and rebuilds need no prices or caps. A small job can now afford to replace a slow node |
| Attempts wait for a silent origin, and outlive their leader | Random keys spend about 0.55 of their bound once. A small job has nearly all ranges open at once, so stopping them costs 1.1 in all |
| Audits | A new leader's budget, and the cost of a silent owner's attempts |
| Prepaid attempts may spend the prefix credit | A job that has finished few ranges can still redo a dead node's work |
| Counts on disk | After a restart of every node the report had 20.6 of the kernel's 43.8 MB. Now `audit_restart_all` passes |

One link of four at 1 Mbit/s (`no_crash_slow_link_*`), one run of 0.3.0 and two since:

| Keys | 0.3.0 | Now | Sorting bytes / bound, then and now |
|---|---|---|---|
| Long random tails | 78.0 s | 25.1 and 24.7 s | 0.26, 0.33 |
| 24 random bytes | 71.9 s | 20.6 and 20.8 s | 0.60, 0.53 |

## How a leader learns what was spent

Only the last was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Store the budget in the catalogue | Those writes are sorting bytes, several for each range |
| Cap every attempt, and charge a silent owner its caps | Fault-free attempts would have to ask for more, and a new leader would not know the caps |
| Let attempts spend only under a lease | Bounds time, not bytes, and stalls all ranges in an election |
| Fence the silent nodes at the origins, then read every counter | Kept. It costs nothing with no fault, and one mechanism serves takeovers, silent owners and shortages |

A refused connection is not taken for a crash, because a firewall refuses too. So a small job on tight keys whose node is killed
for good can wait for all of `--patience`. Keeping the other origins' slices when one origin is replaced would cut the waste to
one node's share, and is the next thing to build. Opening fewer ranges at first would also do, but would slow every small job that has no fault.

The redesign was meant to leave less code. It did not: the budget's commit has about 620 more lines outside tests. `RangeAccounts`,
`condemn`, owed tails and the call about cut links went, but audits and attempts that outlive a leader came.

## Stopping is a bet

Spending is checked with exact figures. Whether to stop waiting rests on estimates, and a wrong one can fail a job but not pass the
bound. The simulation pauses and slows nodes and changes leaders, 3,000 seeds each way. With keys that earn half as much again as they
cost, or only their cost, every job commits. The first version failed about 60 in 1,000:

| Cause | Fix |
|---|---|
| With no range finished, costs were guessed from the prefix credit, which can be 0 | Use what an audit has just seen, or else whole keys |
| A new leader had no prices while an origin was away, so stopping seemed free | Price by the sources that it has seen |
| Ranges were handed out before the audit had listed a returning node's attempts | Wait for the audit |
| A small range's weight was far too low | Estimate no range below the mean |

That left 5 of 3,000, which looked like lost bets. Wider runs showed plain faults, and some jobs that hung even with bytes to spare:

| Cause | Fix | Then failed or hung |
|---|---|---|
| | | 53 of 32,000 |
| An attempt of a node that came back was stopped if anything had been paid beyond the surplus, and resumed even if its range was finished. Attempts that had sent nothing yet made stopping seem free | Resume exactly those that can be paid for. Estimate from attempts that have sent something | 12 of 32,000 |
| A new leader with no range to hand out never priced the job. One that heard no node used up its free audits | Price at once, and ask only if someone is up | 1 of 60,000 |
| An attempt was resumed on a node that had gone during the audit | Leave it to the next audit | 0 of 60,000 |
| With up to 24 faults a job in place of 8, 3 of 32,000 failed. In two, an audit's own fee forfeited the attempts of absent nodes | Use the free audits first | 1 of 60,000 with 24 |

The mean time to commit rose by under 1%. The one job that is left lost its bet: it stopped for one silent node with 1 MB to spare, and three more leaders and pauses used that up.
Never spending beyond the surplus would end such failures, but far more small jobs would then wait all of `--patience` for a dead node.

## One bad node

`bench/fault_timing.py`, 360 MB of `urls`, 12 nodes at 1.5 Mbit/s, fault at 85%. Many runs replaced a node as a straggler before
any fault, which threw away the heads of 96 open ranges and cost about 25 s. Cheaper repeats made that worse:

| A straggler is an origin that half of the owners wait on for 3 s | Runs that replaced one early |
|---|---|
| 0.3.0 | About 10 of 16, judged by their bytes |
| The same rule, with the new budget | 16 of 16 |
| And it sends at under half of the nodes' best speed, or 12 s have passed | 7 of 8 |
| The same, or 6 s have passed from the very start | 5 of 8 |
| Under a third, or 6 s from the start in a job of many waves (kept) | 3 of 8 |

Some of those nodes were really starved of CPU. Seconds to commit, in the runs that replaced none early, over the last three variants:

| Fault | 0.3.0 | Now |
|---|---|---|
| None | 68.5 | 67.1, 84.9 |
| Killed | 92.7 | No such run |
| Paused | No such run | 93.0 |
| Cut off | No such run | 85.8 |
| Slowed tenfold | 87.2 | 81.8, 82.9 |
| Leader killed | 99.5, 102.5 | 87.0 |
| Leader paused | 91.6 | 84.1, 88.3 |

The other runs took 91 to 151 s now, and 101 to 132 s with 0.3.0. So a fault seems to cost no more than it did, and still more than the aim of 1.15 times.

## Dead links

Relaying is in `net/`, so heartbeats, commands, keepers' writes and slices all get it. Handing the office over would have helped only
the leader. On the same rig with `--local` input, one node is cut from four others for the whole job:

| Relays for a link | No fault | A follower | The leader |
|---|---|---|---|
| One | 74.9 s | 90.3 | 111.9 |
| All that answer, in turn (kept) | 72.2, 75.0, 68.7 | 79.2, 95.5, 94.3 | 106.8, 99.7, 88.9 |

Every job commits, crash-free, with 5 to 9% more bytes. The second row is within the noise of the first. It is kept because one relay
can carry several links, and every range waits for the busiest origin.
