# Three terabytes on 833 machines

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

## What to try next

1. Log each step's time and its slowest origin, to settle the cause.
2. Fewer, larger ranges when there are many origins. `kGoodSliceBytes` was tuned on 16.
3. More ranges in flight while some wait on a few origins. They hold memory, but neither core nor link.
4. Two levels: merge within groups of origins first, so that a range waits for dozens and not hundreds.
