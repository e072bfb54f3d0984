# Three nights of three terabytes on 800 machines

The goal was a first night in 100 s and mirrored by 180 s, a rewritten night in 45 s and an appended night in 20 s.
**All three nights committed, no node was lost, and the table was exact. All four times were missed.** Release 0.4.0 had not finished the first night.
[A second run](#the-second-run-with-sifted-nights), for 0.6.0, is at the end.

Every machine had one core, 4 GiB, 100 Mbit/s and 3.75 GB of uncached URLs from a generator that shares no code with ours. Nodes had 2 GiB, TLS and default settings, in 20 racks of 40.
No machine was left out. Their processors differ by up to a factor of two, and traffic goes through a tunnel that uses the same core. This is one run, at 1ac28a4, on a cluster that had just started.

| Night | Commit | Mirrored | Slowest sort | In all / N | Messages a node | Races | Peak memory |
|---|---|---|---|---|---|---|---|
| First, 3.00 TB | 145.6 s | 235.9 s | 28 s | 0.404 | 31,777 | 133 | 1,031 MiB |
| Rewritten | 124.0 s | | 31 s | 0.031 | 18,116 | 65 | 1,441 MiB |
| Appended | 34.3 s | | 8 s | 0.0099 | 3,984 | 396 | no higher |

Then a rack was destroyed, with a keeper and an etcd member. Under a minute later the other 760 machines, their caps lifted, began to read the last version's 16,946 parts, and took about two minutes.
No read failed. A separate program counted 31,251,312,225 keys, in order within and between parts. Count, bytes and digest equalled the input's, and the sum of distinguishing prefixes equalled the report's.

## Where a median node's time went, until commit

Each machine recorded its CPU, bytes and accepted connections every second. Rows are medians taken apart, so they add up only roughly.

| Seconds of the one core | 0.4.0 without probes, on other URLs | Needed for 100 s | First night | Rewritten | Appended |
|---|---|---|---|---|---|
| The process: sort | 16 | 10 | 10 | 10 | |
| The process: exchange | 73 | 35 | 50 | 38 | 9, with its sort |
| Kernel and network | 47 | 35 | 41 | 23 | 7 |
| Taken by the host | 22 | 12 | 15 | 9 | 2 |
| Idle | 44 | 8 | 29 | 45 | 16 |
| Commit | 202 | 100 | 146 | 124 | 34 |
| Connections accepted: median, most | 4,482 and 172,919 with probes | | 1,593 and 1,610 | 797 and 864 | 0 and 110 |

The kernel's count of connections includes the tunnel's own, which it seems to open for each peer after a silence: among 272 machines a node accepted 535 on a cold network, and 271 when restarted on a warm one.

**First night.** Its bytes need 65 s of link. From 50 s to 130 s the median core was under 7% idle, and links carried 67 Mbit/s. So the cores are the limit, and the exchange's 50 s
are what [data-path](data-path.md) has yet to halve. Of the idle time, 13 s were a wait for the slowest sort, which took nearly three times the median. Another 10 s came at the end.

**The mirror** filled links to 92 Mbit/s. Its last 30 s belong to the fastest machines, which had owned the most.

**Rewritten.** The slowest machines were idle for only 15 s, and the median for 45 s. Each range needs several answers from every origin, so the slow ones set the pace. The leader's sort ended last.
It [still sorts](unsorted-nights.md) all of its input.

**Appended.** 8 s passed before every node had listed and sorted its new file. The 396 races sent 3% of the night's bytes, and we do not know that any of them helped.

**The leader's** decisions took 1.9, 4.5 and 2.9 s of CPU, which is 1%, 4% and 8% of the three nights. That leaves out its network thread and the kernel, which we could not tell apart from its work as an origin.
The [simulation](what-leading-costs.md) counts them, and puts later nights well above a tenth of the core.

## The rehearsals, on 272 machines

The work a node was the same. Each row is one run, and no node was lost in any. After the first row a rack of 17 was destroyed, and all 10.6 billion keys were read back exact.

| Build | First night | Rewritten | Appended | What had changed |
|---|---|---|---|---|
| 0.4.0's rehearsal, on 3 GB a node | 119 | 130 | 28 | |
| 139d0f8 | 129; 111 the second time | 108 | 29; 26 the second time | The [new exchange](pulling-slices.md), direct I/O, a cheaper model |
| 9b7b267, on other machines | 128 | 94; 86 the second time | 22 | [Shared calls](shared-calls.md), fewer wake-ups, a cache in front of malloc |
| 0f5f054 with the scrubber's fix, on the same machines | 110 | | | The scrubber alone, as far as a first night goes |

**A call costs about 1.4 ms** of tunnel and host time, whatever its size. An appended night made 16,038 messages a node, and 1,952 once a holder's ranges shared their calls.

**Wrong guess:** one origin spent 20 s in the kernel and held up all others, and we blamed an oversized range that it owned. The cause was the scrubber. A node with no task counted as idle, and checked all of its runs through the page cache.
That struck exactly the nodes that had been relieved of ranges for being slow, and the leader. It did not show on the rig, where a fresh page is cheap.

## 32 machines, beside 0.4.0

2.6 GB a node, one run of each release on the same machines, at 1ac28a4. CPU is a median node's process, until commit.

| | 0.4.0 | 0.5.0 | Ratio | Goal |
|---|---|---|---|---|
| First night: commit, over 0.4.0's link time of 44.3 s | 80.9 s, 1.83 | 62.1 s, 1.40 | | 1.3, missed |
| Its CPU; and until mirrored | 46.6 s; 67 s | 31.8 s; 48 s | 0.68; 0.71 | 0.5 and 0.6, missed |
| Mirrored, and bytes in all / N | 140.4 s, 0.409 | 112.8 s, 0.408 | | |
| Rewritten: commit, CPU | 51.6 s, 32.6 s | 38.1 s, 22.4 s | 0.74, 0.69 | 0.4, missed |
| Its bytes in all / N | 0.0279 | 0.0250 | | |
| Appended | 10.8 s | 8.7 s | | |

Here the links are the limit. The slowest sort takes 10 s, and the tunnel carries about 90 Mbit/s, so the bytes need 49 s more. Only an exchange that overlaps the sort could reach the goal.
An earlier build took 34.7 s for the rewritten night on other machines, so the later changes to it did not clearly help at this size.

## What to try next

1. Plan before the slowest sort has ended. That is up to 13 s of a first night and 20 s of a rewritten one, less what the slow origins then need to catch up.
2. Let a slow origin pack with a cheaper code even while its link looks busy.
3. Do not sort a rewritten night's input where keys have stayed on their nodes.
4. Race no range whose owner is only waiting for the same origins as everyone else.

## The second run, with sifted nights

One run at ecb506e, on 800 fresh machines with the same settings and as much input. That is before the send window began at 16 KiB.
**All three nights committed, no node was lost, and one leader served throughout. The rewritten night took half as long, and the other two were no faster. All four times were missed again.
Reading the table back, 898 of 16,887 reads failed, so it was not proved exact.** No rack was destroyed this time.

| Night | Commit | Mirrored | Slowest sort or sift | In all / N | Messages a node | Races | Peak memory | Commit in the first run |
|---|---|---|---|---|---|---|---|---|
| First, 2.99 TB | 149.8 s | 236.9 s | 28 s | 0.404 | 31,458 | 127 | 980 MiB | 145.6 s |
| Rewritten, sifted | 60.8 s | | 26 s | 0.0120 | 2,064 | 5 | no higher | 124.0 s |
| Appended | 38.6 s | | 9 s | 0.0097 | 2,542 | 0 | no higher | 34.3 s |

Times are those of `submit`. The reports have 148.8, 58.6 and 34.3 s, from the job's acceptance to its commit.

| Seconds of a median node's core, until commit | First night | Rewritten | Appended |
|---|---|---|---|
| The process: sort or sift | 10 | 10 | |
| The process: exchange | 49 | 12 | 10, with its sort |
| Kernel and network | 42 | 8 | 7 |
| Taken by the host | 16 | 3 | 2 |
| Idle | 31 | 28 | 20 |
| Commit | 150 | 61 | 39 |

**First night.** Nothing has moved. From 45 s to 115 s the median core was at most 9% idle, and links carried 69 Mbit/s. Nodes took a link for dead 73 times, and relayed its calls.

**Rewritten.** The median node had sifted its input by 12 s, and waited 14 s for the slowest. It had done its ranges by 48 s, and waited 12 s more.

**Appended.** There were no races, and the night was no shorter. The median node worked from 11 s to 26 s, and mostly waited before and after.

**The leader's** decisions took 1.9, 2.5 and 2.6 s of CPU, which is 1%, 4% and 7% of the three nights, counted as before.

### The reads that failed

Half a minute after the last commit the caps were lifted. Each machine then read its 21 or 22 parts in turn with `cat --part`, while it counted its input.
898 reads printed nothing and exited 1, since the leader gave "no reply within 20000 ms". Of those, 658 were a machine's first read, 236 its second and 4 its third. The first read on the leader's own machine failed too.

The other 15,989 parts were in order, within and between parts. The report's 31,176,042,090 keys and its bytes equalled the separate count of the input. The digest and D need every part, and were not compared.

The cause was not found, as no logs or CPU samples were kept from the reads. What we know:

- The leader's core was only 4 to 10% idle just before. Its process took 44%, but 110 nodes took over 20% then, so that may be a node's background work. The count of the input came on top.
- Each open of a table calls `ReplicaRepairer::health`, which goes over all 9,559 ranges again if a file or a node has changed. This is only a suspect.
- The number of clients alone does not do it. On 32 nodes that also counted their input, 816 simultaneous reads of a table of 192 ranges all ended within 4 s.
- In the first run 760 readers had no failure.

### 32 machines again

2.6 GB a node, one run of each release on the same machines, at 4fcbd96. All 1,536 parts were read back, and count, bytes, digest, order and D were exact.

| | 0.4.0 | 0.6.0 | Ratio | Goal |
|---|---|---|---|---|
| First night: commit, over the link time of 44.3 s above | 78.8 s, 1.78 | 62.5 s, 1.41 | | 1.3, missed |
| Its CPU; and until mirrored | 47.3 s; 66 s | 30.4 s; 48 s | 0.64; 0.73 | 0.5 and 0.6, missed |
| Mirrored, and bytes in all / N | 139.2 s, 0.409 | 112.0 s, 0.408 | | |
| Rewritten: commit, CPU | 52.8 s, 34.6 s | 19.3 s, 11.3 s | 0.37, 0.33 | 0.4, met |
| Its bytes in all / N | 0.0278 | 0.0121 | | |
| Appended | 10.9 s | 9.0 s | | |
