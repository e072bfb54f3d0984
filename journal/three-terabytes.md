# Three terabytes on real machines

In order: release 0.1.0 on 833 machines, 0.2.0 on 300 and 978, and 0.3.0 on 1,000 and 993.

## The plan

Tune on 12 machines (`full-links.md`), rehearse on about 100, then run 3 TB once on as many as could be had.
Of 102 machines asked for, 76 started, and of 1,000, 833 were there for the full run. Each had one core and 4 GiB,
a link capped at 100 Mbit/s each way, TLS on and `--memory 2G`. Their traffic went through tunnels that use the
same core, and their processors differ by up to a factor of two. All figures are single runs, with `--mirror never`.

## The rehearsal, on 76 machines

| Job | Seconds | Wire / N | Sort / D | Busiest receiver over the mean |
|---|---|---|---|---|
| `urls`, 3 GB a node | 131.5 | 0.281 | 0.228 | 1.27 |
| `skew`, 300 MB a node | 12.2 | 0.153 | 0.101 | 1.42 |
| `stems`, 100 MB a node | 10.3 | 0.675 | 0.670 | 1.51 |
| `urls`, 400 MB a node, loaded first | 24.0 | 0.299 | 0.297 | 1.35 |
| The same, with the leader's machine destroyed 16 s in | 35.5 | 0.333 | 0.338 | 1.29 |

After that last commit the dataset was removed, power was cut everywhere, and a second machine was destroyed. The
other 74 restarted, and no range was at risk 29 s later. That table, `skew` and `stems` were then read back, with
the input's count and digest, in order, and with the reported D.

The 3 GB job was only partly checked. Its parts were all read, but the results for 36 of 3,042 were on the machine
that was then destroyed, and had not been collected.

`stems` got only 81 ranges. Its keys part after three bytes within a node, so the plan could prove little of D.

One fault was found by planning the check: `cat --part` fetched the whole table's layout from the leader, which
for 19,224 parts would have been gigabytes. It now asks for one range.

## The full run

3.0005 TB, 30,172,622,805 keys, at commit 77f4b40. **It committed in 428 s, against a goal of 180 s** for 3 GB a
node; here each had 3.6 GB. Every part was read back by a checker that shares no code with the product. Counts,
bytes and digests added up to the input's, each part and each boundary was in order, and D was as reported.

| | 76 machines | 833 machines |
|---|---|---|
| Sorted, planned at | 17.9, 18.6 s | 29.6, 30.5 s |
| Exchange | 113 s | 398 s |
| Wire | 0.281 N | 0.261 N |
| Ranges; races | 3,040; 3 | 17,362; 117 |
| A node's CPU for each GB | 24 s | 43 s (28 to 58) |
| A node's mean sending rate in the exchange | 60 Mbit/s | 19 Mbit/s |
| Coordinator's CPU | 0.8 s | 5.5 s |
| Most samples taken in by a node | | 2.1 MB |

No node was declared lost and no task failed, so the control plane held. The exchange did not keep its speed.

## What is known of the cause

- Links were far from full, and most cores had time to spare: one sampled node was 19 and 34% idle. That is why
  the wire *fell*: more replies got the text model.
- Nothing was being lost. That node resent 1 of 21,328 segments, and round trips at the leader were 12 ms at the
  median and 47 ms at most.
- A node sent 156,000 messages, and its CPU for each GB nearly doubled, much of it in the kernel. Slices are about 130 KB
  before packing, and each takes four or five calls.
- Progress was 0% at 59 s and 7% at 133 s, then about 0.4% a second.

The likely cause was not isolated. Every step of a range waits for all 833 origins, so it runs at the pace of the
slowest at that moment, and with five ranges at once a node then has nothing else to ask for. On these machines a
packet to a peer that has been silent for half a minute can also be held for seconds. The rehearsal at 76 showed
neither effect, and a step at about 250 machines would have been the better rehearsal.

## The options after that run

| Option | Verdict |
|---|---|
| Log each range's times and slowest origin | Done: `range_done`. It named the cause below |
| Fewer, larger ranges | Not tried. They would spill, and balance worse |
| More ranges in flight | No gain among many origins: 35.4 s with five and 34.9 s with three, on 96 local nodes |
| Two levels | Not built. It moves heads twice, and tails must still go from each origin to each owner |
| **Whole keys in one round, where a slice's ledger pays for them** | **Chosen.** It removes the rounds, the origins' sessions and most calls |

URLs pack to 0.24 N and may spend 2 D, which is 0.8 N, so heads were saving sorting bytes that nobody was short of.
The origin packs the slice first and looks at its ledger afterwards, so the bound never rests on an estimate.

| Single runs, namespaces, machine under other load | Heads | Whole keys |
|---|---|---|
| 16 nodes, 8 GB, 100 Mbit/s | 14.1 s, 0.240 N, 0.19 D | 13.3 s, 0.233 N, 0.47 D |
| 96 nodes on 16 cores, 12 GB, 16 Mbit/s | 29.8 s, 0.244 N | 26.8 s, 0.239 N |

The heads of the first row are release 0.1.0; with the new window they took 13.8 s. So at 16 nodes the gain is 3 to 6%,
and sorting bytes would pass their goal of 0.41 D. So whole keys start above 24 origins.
That threshold is a choice, not a measured crossover.

The window of calls changed with it. It counts expected bytes, not calls, and widens by the share of time that calls
wait at origins. At 10 Mbit/s, sizing it by the link's rate cut resent segments from 7,718 to 1,313. At 100 Mbit/s,
windows of 130, 200, 300, 500 and 800 KB took 14.7, 14.8, 14.0, 15.4 and 15.2 s, and packets of 24 KB did not help.
Preferring the origin with fewest open calls lost with five ranges at once (14.5 against 14.1 s) and won with eight
(13.6 s). Runs of one setting differed by up to 20%, so these choices are weakly supported.

Large ranges are limited to three at once, because five of 150 MB spilled at both ends. Its gain is unknown: the one run
with it, on CDX lines below, also had folded lines.

## The rehearsal, on 300 machines

Single runs, on machines as above, at several commits on the way to 0.2.0.

| Job | Seconds | Wire / N | Checked |
|---|---|---|---|
| `urls`, 3 GB a node | 109.4 | 0.245 | Every part: count, digest, order and D |
| `skew`, 300 MB a node | 11.0 | 0.144 | Not read back. The busiest receiver had 1.43 times the mean |
| `stems`, 100 MB a node | 14.2 | 0.70 | Not read back. 1.61 times the mean |
| `cdx`, 1.5 GB a node | 80.3 | 0.233 | Not read back |
| The same, with folded lines and three ranges at once | 76.8 | 0.190 | Not read back |
| The same, power cut everywhere at 50 s | 117.8 | | Every part. 887 ranges were kept, and the nodes had logged 889 as written |
| `urls`, 700 MB a node, loaded first | 48.3 | 0.33 | Not read back |
| The same, a machine destroyed 18 s in | 50.7 | 0.34 | Not read back |
| The same keys from local files, on 299 | 55.9 | 0.30 | Not read back |

In the first job a node sent about 26,000 messages, and links ran at 71 Mbit/s. **The slowest origin sets the pace**:
two machines held the longest call of 46% of all ranges. A slow one loses up to 25% of its core to its host and 40% to
the tunnel, and nobody else can serve its keys.

That showed a wrong rule. A node that used under a third of a core was taken to have time to spare, and kept the text
model. But such a machine cannot get more than a third. In the last job one held calls for over 10 s. Now a queue of
requests overrides that rule. The fix was not timed alone.

CDX lines cannot pay for whole keys. Their rounds keep these cores nearly full, and the job takes over twice the
floor's time. That is the largest gap left at this size.

## The full run, twice

**The first try, on 999 machines, did not finish.** After 400 s it had written about 300 ranges, although links had run
at 60 Mbit/s for most of that time. The tunnels of about 13 machines had missing links, which came and went. A dead path is
given up after 10 s, and one failed call ended the whole attempt, with all that 998 other origins had sent. This is read
from the followers' logs and from the same failures at 299 machines; the leader's log was not collected. The leader also
ran on the slowest machine seen, which held the longest call of most finished ranges.

Now an owner asks again for a slice that has not begun. The second try had that change, and also left out 21 machines:
19 with bad links or silent peers, and the two slowest. So the run does not show which of the two mattered more.

**978 machines committed 2.94 TB, 29.5 billion keys, in 221 s**, against a goal of 180 s. Their network interfaces sent
about 910 GB, 0.31 N with headers and acknowledgements.

| Seconds | What the median machine did |
|---|---|
| 0 to 38 | Sorted, then waited for the slowest sort |
| 40 to 170 | Sent 42 to 56 Mbit/s with 2 to 8% of its core idle: 50% in the node, 29% in the tunnel, 14% taken by the host |
| 170 to 221 | Little. The last ranges were on slow machines, and three more had lost links |

So here the cores are the limit, and the tail is a fifth of the job.

**The check is incomplete.** 17,839 of 17,881 parts were read back, and each was in order, as was each boundary between
them. Readers on ten machines ran out of time, as three machines lost most of their links, and the client's machine was
released before its files were collected. That lost the job's report too. So the digests could not be added up
independently; only the commit's own check of counts and digests covers the whole table.

## Release 0.3.0

That run named three things to fix: CPU for each byte ([busy-cores.md](busy-cores.md)), slow machines that own ranges
([slow-origins.md](slow-origins.md)), and attempts that one broken call ends ([repeated-work.md](repeated-work.md)).

**These machines were faster than the last ones**, so not all of the gain is the code's, and 0.2.0 was not run beside it.
In the first full run a median machine sorted its 3 GB in 7 s of CPU. The day before, that had taken 11 to 25 s.

### The rehearsal

Single runs, at commit e196508, and d665fa9 for the last row. *Checked* means every part was read back, with the input's
count, bytes and digest, in order, and with the reported D.

| Machines | Job | Seconds | Wire / N | |
|---|---|---|---|---|
| 100 | `urls`, 2.5 GB a node, loaded first | 65.1 | 0.21 | Not read back |
| 100 | The same, a machine destroyed 45 s in | 75.2 | 0.229 | Checked |
| 99 | `skew`, 300 MB a node | 7.0 | 0.125 | Checked, as below. The busiest receiver had 1.26 times the mean |
| 99 | `stems`, 100 MB a node | 9.4 | 0.682 | Checked, as below. 1.23 times the mean |
| 99 | `urls`, 700 MB a node | 18.5 | 0.225 | Checked, as below |
| 98 | `cdx`, 1.5 GB a node | 32.4 | 0.154 | Not read back |
| 98 | `urls`, 1 GB a node, `--mirror before-commit` | 45.3 | 0.426 | Not read back |
| 140 | `urls`, 3 GB a node | 83.7 | 0.218 | Checked |

Just after the third job on 99 machines, power was cut everywhere. A machine with an etcd member was destroyed, and the inputs
were deleted. The three tables were read while the rest repaired them, and nothing was at risk 14 s after the restart.

The check itself was rehearsed this time. Each machine reads the parts that it holds, and the report is collected first.

### The full run, twice

Both at commit d665fa9, and both checked whole.

| | All 1,000 machines | 993 of them |
|---|---|---|
| Input | 3,000.0 GB, 30,167,838,466 keys | 3,000.8 GB, 30,176,363,079 keys |
| **Committed after** | **192.1 s** | **137.5 s** |
| The slowest sort | 17.9 s | 28.5 s |
| Wire | 757.5 GB, 0.253 N | 732.8 GB, 0.244 N |
| Ranges; races; failed tasks | 7,515; 273; 959 | 7,572; 293; 0 |
| Busiest receiver over the mean | 2.15 | 1.41 |
| Coordinator's CPU | 3.4 s | 1.9 s |
| Most samples taken in; most memory | 1.8 MB; 639 MB | 1.8 MB; 619 MB |

**In the first run, seven machines lost many of their links** for tens of seconds at a time. Their cores were half idle, and
the tunnels themselves listed them as silent. They held the only copies of their input. Owners asked again, and about 3,700
slices came after all. No node was declared lost, and the job stayed within the byte bound. Release 0.2.0 had made no progress
on such a network.

But an owner has three ranges at once, and each needs every origin. So one dead link stops all three, and from 87 to 116 s
the median machine received under 10 Mbit/s. When the queue ran empty, those ranges were given up and done again.

The second run left out exactly those seven, and gave each other machine 22 MB more. It is the better figure, and it was
chosen after seeing the first.

| Seconds | What the median machine did in the second run |
|---|---|
| 0 to 29 | Sorted in about 14 s, then waited for the slowest sort |
| 29 to 59 | Sent 45 to 60 Mbit/s, while a million connections were made |
| 59 to 119 | Sent 69 Mbit/s with 13% of its core idle: 46% in the node, 32% in the tunnel and kernel, 9% taken by the host |
| 119 to 137 | Finished its last range, then waited for others' |

The wire's bytes alone would take 59 s on these links.

## What to try next

1. Give an owner another range while all of its own wait on one dead link, or fetch that slice through a third node.
2. Plan from the origins that have sorted, and call the late ones last. The wait for the slowest sort was 10% of the job.
3. Connect while waiting for the plan.
4. Keep the leader from owning ranges. Its core had no idle time in the first run.
