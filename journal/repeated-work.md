# Paying for work that is done again

**The problem.** Promise 4 holds a crash-free job to 2 D + 256 KiB a node, and retries count as sorting bytes. A broken
connection, a disk error or a slow link is no crash, yet each has work done again. Random 24-byte keys spend half of their
bound with nothing repeated, and their tails are several times D, so a few repeated ranges pass it.
This is the design of 0.3.0. [no-escape.md](no-escape.md) replaced it.

**How we knew.** The `no_crash_*` cases of the fault harness. On 0.2.0, 15 s of a garbled link among 26 nodes gave 22.5 MB
of sorting bytes against a bound of 19.4, in one run of seven ([fault-testing.md](fault-testing.md)).

## The designs

| Design | Outcome |
|---|---|
| 0.1.0: any failed task makes the job not crash-free | The promise says nothing about the faults that are most common |
| 0.2.0: repeat freely, and name a node as lost at the verdict if the bound was passed | True by construction. The loss was no loss |
| Resume a call, in place of its range. Pay each repeat beforehand from a fund of bytes that are provably left | Kept |
| Give each attempt a fixed share of the fund | Too small where it was needed, so owners gave ranges up. Replaced by "Let an owner ask the leader for more sorting bytes" |
| Declare a straggler lost, before the bytes are spent, if the fund cannot replace it | Honest about its order of events, but every slow-link case then left the bound. Replaced by "Wait for a straggler that the byte bound cannot replace" |
| Wait for the straggler, and move its work as far as the fund can pay | Kept |

A declared loss remains for work that *must* be done again and can never be paid for. The other ways out are to fail a job
whose nodes are all alive, or to pass the bound in silence.

## A straggler: the bound or the time

One link of a follower drops to 1 Mbit/s for good, three seconds into the exchange. One run each:

| Keys, nodes | Declared lost: seconds | Sorting bytes / bound | Waited for: seconds | Sorting bytes / bound |
|---|---|---|---|---|
| 24 random bytes, 4 | 23 | 0.78 | 63 | 0.55 |
| Long random tails, 4 | 26 | **4.49** | 79 | 0.26 |
| 24 random bytes, 26 | 60 | **4.31** | 37 | 0.47 |

So waiting can triple a small job's time. We chose it because the bound is a promise and the time a target, and because
`--patience` gives the time back to a user who wants it. Jobs that can pay lose nothing: with a link slowed tenfold at a
tenth of the exchange, 2 GB of `cdx` took 61 s with the node declared lost and 60 s crash-free, against 43 to 45 s with no
fault. That is 1.37 times, on a job whose 155 ranges are nearly all under way at once.

The attempts are stopped one owner at a time, against a reserve of twice their usual bytes. Most have moved only heads, so
the reserve soon comes back for the next owner. Four things went wrong on the way:

| Finding | Cause | Fix |
|---|---|---|
| The last 8 s of a job waited for eight ranges | They went out again in the 100 ms before the straggler left the lineup | It leaves at once |
| All links ran at about half for 13 s | The straggler was still an owner. Replies to it filled each origin's send window, and their wait shrank the window | Bytes that later ones have overtaken do not count. A straggler's own ranges stop too. `urls`: 82.5 s, then 77.4 and 76.8 |
| A loss was declared in 2 of 20 runs | Our first guess: the reserve was an average, and went back to the fund too soon | Each range keeps its own until it is safe. Still 2 of 20 |
| The same | A stopped attempt's spare can arrive after all. The range then waited for a rebuild, which its reserve did not cover | It is done afresh. None in 45 |

## A dead link

An owner used to give its range up after about 12 s. That throws away what all other origins have sent, and among 1,000
machines some pair is often cut for longer. Yet while ranges are waiting for an owner, nothing is gained: the owner would
sit out anyway. So it now tells the leader, in one call that is paid from its allowance, and the leader answers when the
queue is empty. `long_cut_while_ranges_wait` cuts a pair for 30 s, and fails on the earlier code. With a cut that lasts, 2 GB
of `urls` took 73.8 s for a cut at 30% and 73.2 s at 95%, against 67 s.

A longer fixed patience was the other way. It would add its whole length to a job whose last ranges are cut.

## Can the accounts stall a job?

| Case | Answer |
|---|---|
| A link stays garbled, and the fund is empty | Each wave of ranges waited 16 s and failed, and a loss came only after the last wave. Now it comes after two |
| The node that is declared lost has the only copy of its input | It is back with its next heartbeat, and serves as an origin |
| That node is slow | It is never a straggler, since nothing can replace it. It is only kept from owning ranges |
| Nodes with `--local` input report in one by one | Each arrival counted as another round of sorts, which the fund had to pay for. A node's first sort is now free |

## Runs

| Case | Crash-free | Sorting bytes / bound |
|---|---|---|
| `no_crash_garbled_wire_local` | 25 of 25 | 0.45 to 0.66 |
| `no_crash_garbled_wire_wide` | 25 of 25 | 0.48 to 0.56 |
| `no_crash_slow_link_tail` | 25 of 25 | 0.26 |
| `no_crash_slow_link_wide` | 25 of 25 | 0.46 to 0.58 |
| `no_crash_slow_link_stub`, after the last fix above | 44 of 45 | 0.47 to 0.74 |

In the first four rows, five runs are of the final code and 20 from before the last two fixes of the reserve. In the one
run that was not crash-free, the leader's lease ran out 4 s after the link of an etcd member was slowed. We suspect that
this member led etcd, and have not fixed it. `tests/attack_bound.py` reached at most 0.55 of the bound, in 69 jobs on 7
and 26 nodes.

Small jobs cannot pay for much: in 100 seeds of mixed faults, 14 of 2,979 jobs declared a loss.
