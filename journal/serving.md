# Serving look-ups beside downloads and jobs

All times are from `python3 -m bench.lookup_bench`: four nodes of 256 MiB, each pinned to a core, and eight clients. The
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

The target is 10 ms at the 99th percentile during a job, and it is missed. A look-up wakes about a dozen threads on three
nodes, and two thirds of its CPU time is the kernel's. During a job each of them may wait for the core.

| During a job, ms | Medians of five runs | 99th percentiles |
|---|---|---|
| As kept | 5.7, 7.1; 9.2, 8.8, 7.7 | 20, 23; 89, 46, 51 |
| A pool of threads for reads alone | 6.6, 6.6; 4.3, 11.8, 7.6 | 23, 23; 30, 63, 55 |
| That, and short time slices | 5.3, 4.2; 9.4, 7.9, 6.1 | 17, 24; 81, 58, 34 |
| Those, and the pools' work at niceness 5 | 3.5, 2.9; 2.2, 6.3, 3.8 | 21, 16; 24, 49, 39 |

The first two runs sort 200 MB of URLs, and the rest 600 MB of CDX lines under more outside load. I expected the shared pool to
be the cause, and it was not. Only niceness helps, and the job pays: 600 MB took 3.57 s (3.29 to 3.81) against 3.29 s (2.98 to
3.93), over six runs each. The job comes first, so none of the three stayed. The commits are "Try short time slices for the
threads that serve look-ups" and "Try a job's work at a lower priority than look-ups". They deserve another trial on a quiet machine.

A look-up also started and joined a thread for its pin. One thread now renews all pins; the gain was within the noise.

Taken last, alternately with 0.3.0 and three times each, at a load of 85. By then the job also packed its second copy tightly.

| 99th percentile, ms | 0.3.0 | Now |
|---|---|---|
| Alone | 9.0, 10.8, 9.2 | 12.3, 9.0, 14.2 |
| During a job | 28, 22, 20 | **151, 82, 44** |
| Beside stalled downloads | all refused | 26.0, 10.4, 11.3 |

So look-ups during a job have become slower, and the cause is not found. With only the changes to the server they were level with 0.3.0
(20 against 22 ms). In look-ups of over 15 ms, a little over half of the time went to the question to the leader, and a pool for reads again changed little (46 against 52 ms).

## The CDX server

pywb and wayback-cdx-server disagree on JSON (an object a line, or one array) and on a filter without a sign (contains,
or a regular expression). JSON follows pywb, which reads it; OpenWayback reads only lines. A filter passes in either sense.
Neither tool can send a bearer token, so reads take it as a password or a cookie.

Reverse and closest order keep the best 2 MiB of lines and scan again for the next. That is one mechanism for both, in
bounded memory, and one pass for the small limits that replay uses.

Of 1,812 real CDX lines, the SURT of the URL finds 1,717. The other 95 are `dns:` records, for which Java indexers make
another key than pywb does. Neither replay tool was at hand to run against the server. libidn2 would normalise host names
fully, but is under the LGPL and the binary is linked statically, so Punycode is written out.
