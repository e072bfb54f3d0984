# Serving look-ups beside downloads and jobs

Later work on the same problem is in [short-lookups.md](short-lookups.md). All times here are from `bench.lookup_bench` as of release 0.7.0: four nodes of 256 MiB, each pinned to a core, and eight clients. The
machine had 32 cores and a load of 30 to 80 from other work, on the pinned cores too. Only large differences mean anything.

## Downloads

Look-ups and downloads shared a few turns, and a download holds its turn at its client's pace. Beside 24 stalled
downloads, 0.3.0 served no look-up and refused eight, after 10 s each.

| Option | Why not |
|---|---|
| More turns | Each can take 5 MiB with long keys, and enough slow clients still take them all |
| Every read pages through the disk, and holds a turn only while it fills a page | No 503 at all, but a download would copy each byte twice more, and lose its check of a range's digest. Not built |
| **Two kinds of turn** | Chosen |

A look-up is finished before any of it is sent, so no client can hold its turn. Past 4 MiB it is begun again as a download,
which wastes that much reading. Beside the same downloads: 2,978 served, none refused, median 2.8 ms and 99th percentile
8.8 ms, against 3.0 and 10.2 ms alone in that run.

Connections are the other thing to run out of. Transfers may hold three quarters of them, and all long requests seven
eighths. Above that, responses end their connection, so busy clients take turns without being cut off. The kernel keeps
connections that have sent nothing (`TCP_DEFER_ACCEPT`).

## Jobs

The target is 10 ms at the 99th percentile during a job. A look-up wakes about a dozen threads on three
nodes, and two thirds of its CPU time is the kernel's. During a job each of them may wait for the core.

| During a job, ms | Medians of five runs | 99th percentiles |
|---|---|---|
| As kept | 5.7, 7.1; 9.2, 8.8, 7.7 | 20, 23; 89, 46, 51 |
| A pool of threads for reads alone | 6.6, 6.6; 4.3, 11.8, 7.6 | 23, 23; 30, 63, 55 |
| That, and short time slices | 5.3, 4.2; 9.4, 7.9, 6.1 | 17, 24; 81, 58, 34 |
| Those, and the pools' work at niceness 5 | 3.5, 2.9; 2.2, 6.3, 3.8 | 21, 16; 24, 49, 39 |

The first two runs sort 200 MB of URLs, and the rest 600 MB of CDX lines under more outside load. I expected the shared pool to
be the cause, and it was not. Only niceness helps, and the job pays: 600 MB took 3.57 s (3.29 to 3.81) against 3.29 s (2.98 to
3.93), over six runs each. None of the three stayed then. The commits are "Try short time slices for the
threads that serve look-ups" and "Try a job's work at a lower priority than look-ups".

A look-up also started and joined a thread for its pin. One thread now renews all pins; the gain was within the noise.

### A lock held by a thread of low priority

The 99th percentile during a job then rose to 41 to 151 ms, against 19 to 28 in 0.3.0. I suspected the leader's writes to the
catalogue, and the store's lock, which was held while large files were deleted. With both remedied it was still 44 ms.

So I recorded every switch and wake-up on the nodes' cores (`perf record -e sched:sched_switch -e sched:sched_waking`), and followed
each wait of over 12 ms back through the threads that ended it. Of 8.1 s of such waits, 3.4 s had one cause. At the end of a range,
`Accounts::save` read the process's CPU clock under a lock that the network's thread takes for every request. That system call is
where the kernel notices that a time slice is over. A range's thread has a niceness of 10, so it stayed off the core for up to
100 ms, and the node answered nothing meanwhile. Stack samples showed the same fault in Asio, whose `post` wakes the network's
thread while it holds the lock which that thread needs.

Three rounds in turn, 400 MB of URLs, at a load of 30 to 100. The nodes had priority over the outside load. Each row adds to the one above.

| During a job, ms | Medians | 99th percentiles | The job, s |
|---|---|---|---|
| 0.3.0 | 4.9, 4.2, 4.4 | 25, 19, 21 | 2.0, 1.6, 1.9 |
| Gauges read, and files deleted, outside the locks | 5.4, 4.0, 8.0 | 31, 29, 35 | 2.5, 2.5, 3.3 |
| A queue and an eventfd in place of `post` | 5.7, 4.7, 7.0 | 28, 24, 35 | 2.8, 2.5, 3.2 |
| A pool for reads, and tables opened during the leader's writes | 5.3, 5.2, 5.9 | 28, 23, 33 | 2.8, 2.6, 3.0 |
| **A job's work at niceness 5** | 3.3, 2.8, 3.9 | 21, 25, 18 | 2.7, 2.2, 3.3 |
| Short time slices | 2.8, 2.7, 3.1 | 27, 21, 24 | 2.9, 2.7, 3.1 |

The job's time includes its second copy, which is tight now and was not in 0.3.0. Niceness without the fourth row gave 28, 30 and 27 ms
against 31, 37 and 37, so the pool stayed too. Opening tables during writes did not: it lets a second thread into the leader, for no gain that
could be shown apart from the pool's. Nor did short slices. The commits are "Open tables while the leader waits for the catalogue" and
"Try each remedy for slow look-ups behind a switch".

The target is still missed, and on this machine look-ups alone took 4 to 15 ms. The largest wait left is of the same kind, for the lock of
the one heap that a small node has. With a heap for each thread, the 28, 30 and 27 ms above were 21, 21 and 20, but that breaks the memory budget.

### Three causes at once

Each remedy above had been judged alone, while the other causes kept the 99th percentile up. So I gave the threads names, recorded every
switch, wake-up and `futex` call on the nodes' cores, and listed where the thread that ended each long wait had last lost its core.
I also bypassed the leader for a moment, to see what lay behind it. The load was 40 to 180, and runs in one row were side by side.

| Cause | Evidence | Remedy |
|---|---|---|
| The leader's writes to the catalogue | Without the leader, 21 ms against 30 to 36 | Tables open on a second thread while the leader waits for a write |
| `pthread_cond_signal`, as the network's thread posts to a job's pool. It waits until a thread that was woken earlier has run | 302 ms of waits in 5 s, the largest item | A semaphore |
| Two locks that a job's thread held while it answered, and so woke the network's thread | 117 ms in 5 s | Answer after unlocking |
| `malloc_trim` after training a model | 64 ms in 8 s, then the largest | Removed; the next sort trims anyway |

I had blamed the heap's lock. Ordinary allocations were a small part of those waits, and most were trims.

| Four rounds side by side, ms, at a load of 110 to 150 | Alone | 99th percentiles during a job |
|---|---|---|
| 0.3.0 | 5.5 to 10.9 | 26, 29, 29, 36 |
| Before | 9.1 to 11.4 | 37, 37, 43, 51 |
| **With the remedies** | 8.2 to 11.8 | 13, 14, 17, 24 |
| Those, and short time slices | 7.3 to 10.2 | 16, 18, 18, 24 |

At a load of 75 a run gave 10.3 ms, and at 160 to 200 runs with short slices gave 21 to 33. So the target is not shown to be met. The trims before a sort and
after a job are the largest waits left. Short slices lost again ("Drop short time slices again"). `SCHED_IDLE` for a job's threads gave
27 to 33 ms against 34 to 36 before the remedies, made the job a sixth slower, and would starve it beside any other program ("Try remedies
for slow look-ups behind switches, again").

### Full links

A holder sent a look-up its whole block, which the reader unpacked twice. It now sends only the keys that were asked for, and one more.
Eight nodes at 100 Mbit/s, with all the remedies, in one run each (`lookup_bench --mbit 100`):

| Median and 99th percentile, ms | Before | After |
|---|---|---|
| Alone | 15.9, 27 | 2.4, 8.4 |
| During a job | 65, 247 | 8.9, 70 |

Release 0.4.0 then measured 123 ms, and most of that is spent in the links' queues. A look-up makes three round trips: client to node, node to leader, and
node to holder. So it passes five hosts' outgoing queues and five switch ports. Sampled with `tc -s qdisc` during a job, one host's queue
held up to 457 KB (37 ms) and its port up to 250 KB (20 ms, its limit). The rig's queues are first in, first out, so a small message cannot overtake.

Two remedies were tried, on eight nodes with 1 GB of URLs, in two rounds. The machine's load was 110 to 150. The nodes had priority over it,
but look-ups alone still took 7 to 22 ms at the 99th percentile.

| During a job | Median, ms | 99th percentile, ms | The job until mirrored, s |
|---|---|---|---|
| **As kept** | 11.0, 9.5 | 115, 119 | 5.3, 5.3 |
| No call to the leader. This gives stale answers, and shows the most that a cache could gain | 8.8, 11.6 | 75, 73 | 5.3, 5.1 |
| A node has at most 64 KiB under way, so the queue stays in the process | 11.1, 12.0 | 52, 44 | 5.7, 5.5 |
| At most 24 KiB, which is 2 ms of the link | 6.1, 4.3 | 35, 30 | 6.2, 6.6 |
| 24 KiB, and no call to the leader | 3.9, 3.5 | 26, 23 | 6.1, 6.0 |
| As kept, with no cap on the links (one run) | 4.0 | 25 | 3.5 |
| Release 0.4.0, with the cap and without (one run each, a little later) | 9.5; 2.7 | 81; 19 | 5.7; 3.1 |

Neither was kept, and the target of 10 ms is missed. Both together reach only what the busy cores allow, about 25 ms here. The small window costs a fifth more time
on the rig, whose links have no delay. It carries at most 24 KiB a round trip, so at 4 ms it would halve the rate. A safe cache would need leases that every commit and takedown waits for.

Hosts that queue each flow apart, as with `fq_codel`, should remove the outgoing queues' share at no cost. The test machine's kernel has no such queue, so that was not measured.
The commit is "Try two remedies for look-ups behind a job's queues".

## The CDX server

pywb and wayback-cdx-server disagree on JSON (an object a line, or one array) and on a filter without a sign (contains,
or a regular expression). JSON follows pywb, which reads it; OpenWayback reads only lines. A filter passes in either sense.
Neither tool can send a bearer token, so reads take it as a password or a cookie.

Reverse and closest order keep the best 2 MiB of lines and scan again for the next. That is one mechanism for both, in
bounded memory, and one pass for the small limits that replay uses.

Of 1,812 real CDX lines, the SURT of the URL finds 1,717. The other 95 are `dns:` records, for which Java indexers make
another key than pywb does. Neither replay tool, nor cdx_toolkit, has been run against the server; Debian and conda-forge have neither pywb nor cdx_toolkit. libidn2 would normalise host names
fully, but is under the LGPL and the binary is linked statically, so Punycode is written out.
