# What one bad node costs

[dead-links.md](dead-links.md) and [owner-health.md](owner-health.md) have what changed since: earlier relays, one rule for races, and no gathering of keys.
[one-measure-of-speed.md](one-measure-of-speed.md) replaces the rules for slow origins.

**The aim.** One node killed, paused, cut off or slowed tenfold at the worst moment should cost at most 1.25 times
the fault-free time, for a job of a minute or more. `bench/fault_timing.py` runs 2 GB of `urls` on 16 nodes at
5 Mbit/s, so that the links and not the shared cores set the time, and lists how full the links are in each second.
[The last section](#figures-of-030) has the figures of 0.3.0.

| Seconds to commit, fault at 95%, one run each | 0.1.0 | Lost ranges sorted afresh | And parcels, early spares, a kept plan |
|---|---|---|---|
| No fault | 70.6 | 71.9 | 70.2 |
| Killed | 86.0 | 84.5 | 80.8 |
| Paused | 87.7 | 86.9 | 81.3 |
| Leader killed | 90.2 | 91.5 | 85.1 |
| Leader paused | 91.0 | 91.0 | 84.3 |
| Leader slowed | 92.7 | 91.3 | 80.3, and 99.3 with the fault at 30% |

## Where the seconds went

In 0.1.0 a paused leader left the links idle for 5.5 s. Then they carried 104 MB more than with no fault.

| Cost | Change | Gain |
|---|---|---|
| The lost owner's ranges were rebuilt from whole keys, without the text models, and then needed new spares | They are sorted afresh, if the job needs a lineup anyway. If all ranges are finished they are still rebuilt, so a job never comes to need its input again | 14 MB and 1.5 s for a killed follower. Nothing for a leader, in single runs |
| Each spare for the lost origin's keys had the order again, and no text model | It travels as a parcel: packed with the job's model, and without the order if the target has it. The target writes the usual file | 24 MB, about 3 s |
| Links idle for 4 s until a silent node is declared lost | Its spares start after 1.2 s. In a short pause they are wasted, so they count as sorting and are capped like races | A paused follower now costs 1 s more than a killed one, not 2 to 4 |
| A new leader waited 1.2 s for the old one, then trained and spread the models again | It does not wait for a predecessor that was silent, and the nodes keep their plan | About 1 s |
| A slowed leader's renewals trickled through. It declared two sound nodes lost, and its successor came 9 s after the fault | It steps down when its lease is half gone and half of the heartbeats are late, and revokes over a kept connection | A successor within 3 to 5 s |
| That node came back, got ranges, and held up the end for 8 s | A node that was away gets no more ranges. Twenty seconds of probation, the first try, only moved the delay to the end | With the row above, 99 s to 82 - 85 s |
| When etcd's leader died with ours, its successor renewed the lease: 7.5 s to take over, and 1.27 in all | Nodes on etcd's machines stand last | Avoided, not cured: such a node still leads if it starts first |

What is left is the lost node's two sixteenths, its ranges and its keys, and for a leader the 4 s of its lease.

**Not built.**

- A shorter silence limit. Short pauses must not count as crashes.
- Taking over at once from a leader whose port refuses. A firewall refuses too, so the successor could serve nobody until
  the lease was over, and two nodes could take turns. It would save 3.5 s for a killed leader only.
- Letting the runs that are sorted again stand in for the lost ones in finished ranges. That needs almost no spares, but
  an order names the very runs that it was made from, so a rebuild would have to compare keys.

## Dead links

A cut between two followers showed only when TCP gave up, after 30 s, and the same owners then got the same work.
A shorter TCP timeout would also close connections on a crowded link, where five lost packets in a row mean 6 s
of silence. So a connection with open calls that has heard nothing for 1.5 s, keepalives included, is checked by six
fresh connects, which do not back off and carry no payload. A paused process passes, since its kernel answers. If all
fail, the calls fail, and the leader gives that owner no ranges for a while. With a lasting cut, jobs took 74.6 and
75.2 s against 71.9 and 71.5, for a cut at 95% and at 30%. A follower that cannot be dialled costs what a lost one does.

## What counts as a crash

A failed task or a straggler used to turn `crash_free` false. In 0.2.0 the work was simply done again, and the
counters decided at the verdict. [repeated-work.md](repeated-work.md) says why that was replaced.

## While the only copy of some input is away

No order can be final, so no tail may move as replication. Heads alone are a third of the bytes, or a tenth for index
lines. But a job that has lost a node has no bound, so the other origins send their keys whole, counted as sorting, to
the nodes that will own the ranges. These keep the packets on disk and replay them when the range starts. If there is no
plan yet, it is made from the sources that are there, provided that they have two thirds of the splits.

With a node paused for the first minute, 423 MB moved meanwhile, against 1 MB in 0.1.0. The job took 117 s against 130,
and sent 575 MB against 494 (one run each). The gain is small where each node's own link is the limit: the node that
returns must still send all of its keys. It should be larger behind a shared uplink, which was not measured. The
gathered keys are in no inventory, so a new leader may fetch them again.

## Earlier findings

- **A sound leader stepped down** three times in 16 runs with no fault near. On a saturated link a renewal of the
  lease missed its 600 ms, and new TLS connections to the other members did not finish in the time left. Every range
  under way was then done again. The lease is now renewed through all members at once, on kept connections. It did
  not happen in the 27 later runs whose logs were read.
- **Asking for a report called off the mirror's copies**, and any rebuilds, because counting their bytes told the nodes that
  the job was over. `tests/test_jobs.py` now fails if it does.
- **Copies in a queue looked like stragglers.** With `--mirror before-commit`, 153 and 169 of 502 ranges were raced.
  A copy is now raced only when most nodes are idle or its node is known to be slow: 21 and 31 races.
- **The last ranges** were raced after twice their usual time, which is measured on busy links. Once most nodes are
  idle the limit is now the usual time. These runs show no gain from that: a slowed leader cost about the same.

## Every node killed

Halfway through, all nodes and etcd members were killed and restarted. The disks were in memory, so this measures
time only; the fault harness is what drops unsynced writes. Of the ranges finished on disk, 214 of 215, 214 of 218,
216 of 219 and 213 of 215 were kept, against an aim of nine tenths. The job went on after 2 to 5 s. Ranges under way are
lost, and the first of those runs sent 7% more bytes than one with no fault.

## The rules that resulted

| Trouble | What happens |
|---|---|
| A node is silent for 4 to 5 s, or refuses a connection | It counts as down. Ranges that need it wait until the byte bound can pay to do without it, which is usually at once |
| An origin that most owners wait on is silent for 1.2 s | The idle links carry the recovery files that its loss would call for |
| A source is lost | Its splits are sorted again by all nodes that can read them. Finished ranges send recovery files for its keys, packed with the job's text model and without the order |
| A lost node returns | It gets no more of that job's ranges, unless over an eighth of the nodes have been away |
| A link between two live nodes is dead | Other nodes relay its calls as soon as one of them gets through |
| The only copy of some input is away | The job resumes when the node returns, or fails after `--patience` |
| An owner is lost | Its ranges are handed out again. Finished ones are rebuilt from recovery files and runs instead, if the job does not need or cannot read the input |
| A connection between an owner and an origin fails | The owner calls again, and the origin gives its latest reply again: in pieces of 2 KiB if the connection broke. Calls to the other origins go on. If nothing gets through, the range is raced or moved once no other range is left |
| A connection from the leader fails | Its commands are numbered and sent again, and a node carries each out once. If that fails too, the node counts as down until its next heartbeat |
| The byte bound cannot pay for work that must be done again | The work waits |
| An owner is slow | It holds fewer ranges. Once none is waiting, an idle node races it, if the byte bound can pay |
| Half of the owners wait on one origin for 3 s | Its splits are sorted elsewhere, if they can be and the byte bound can pay. Until then the job goes at its pace |
| A sort takes twice as long as the others | Others race it, if they can read its splits |
| A disk fails, fills up or returns damage | The file is set aside, the node rests, and the work goes elsewhere. Six such failures of one piece of work fail the job |

## Figures of 0.3.0

    sudo python3 -m bench.fault_timing --input DIR --moment 0.95 none kill slow-leader repair-silent-never read-never

2 GB of URL-like keys on 16 nodes of 256 MiB, each in a network namespace with a 5 Mbit/s link and TLS, on
memory-backed disks. Every output was checked. The nodes shared 10 to 16 cores of an AMD EPYC with other rigs and other
work.

The fault strikes late in the exchange, when most has to be made safe again, and lasts. The input is `--shared`.

| Time to commit, fault at 95% | Seconds: median (range) | Runs | / no fault |
|---|---|---|---|
| No fault | 67.9 (66.9 to 69.9) | 4 | |
| The link between two followers cut | 74.0 (73.2 to 82.3) | 3 | 1.09 |
| A node's link slowed tenfold | 75.3 (74.9 to 76.0) | 3 | 1.11 |
| A node killed | 79.9 (78.8 to 80.4) | 4 | 1.18 |
| A node paused | 79.9 (78.8 to 82.8) | 4 | 1.18 |
| A node cut off | 82.4 (78.0 to 83.1) | 4 | 1.21 |
| The leader's link slowed tenfold | 82.0 (76.1 to 82.2) | 3 | 1.21 |
| The leader killed | 83.9 (82.0 to 86.5) | 4 | 1.24 |
| The leader cut off | 85.6 (83.2 to 86.2) | 3 | 1.26 |
| The leader paused | 86.4 (83.6 to 86.5) | 3 | 1.27 |

These ran five at a time on ten overloaded cores. Nodes that are short of CPU pack less tightly, so the runs that lost a
node sent from 529 to 644 MB, against 497 with no fault. Three at a time on a quieter machine, no fault took 66.7 s, the
leader killed 80.8, paused 79.1 and 79.9, and cut off 80.7 and 81.0: at most 1.21 times.

Pauses, cuts and slow links leave the job crash-free. On keys with little to spare under the [byte bound](../docs/byte-bound.md#if-nothing-can-pay),
the job may wait for the node instead of redoing its work.

A lost node of 16 costs about a seventh of the job, to make its keys and ranges safe again. A new leader adds 4 s, however
long the job is, and 3 s more if etcd's own leader was on the same machine. When power was cut on all of 300
virtual machines in mid-job, 887 of 889 finished ranges were kept, and the job took 118 s in place of 77 (one run, of 0.2.0). A machine destroyed
in mid-exchange made a job on 100 take 75 s in place of 65 (one run).

With `--local` input, a job waits for a lost node until its keys have crossed. The other nodes' keys move meanwhile, if
they hold two thirds of the splits and 256 KiB for each node. They then count as sorting bytes.
