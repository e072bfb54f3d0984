# A short path for look-ups, ahead of jobs

In 0.7.0 a look-up made about 80 system calls, and woke a dozen threads on three nodes. [Read leases](read-leases.md) took the leader out. This is the rest.

Figures are from `python3 -m bench.lookup_bench`: 600 MB of `gen captures` on four one-core nodes of 1 GiB, Zipf traffic with 30% misses, 32 clients, and every answer checked.
The machine had 32 cores and a load of 50 to 200 from other work, on those cores too. Runs of one program differ by up to 70%.

## CPU

| µs a look-up on all nodes; three runs each | 0.7.0 | Now |
|---|---|---|
| `/keys` | 260, 272, 303 | 80, 91, 91 |
| `/cdx` | 295, 301, 423 | 98, 114, 149 |
| `/keys` after three merges | 408, 432, 499 | 88, 93, 157 |
| And with 995 takedowns | 1,180, 1,286, 1,398 | 89, 93, 102 |
| The same by `/cdx` | 1,180, 1,289, 1,583 | 133, 134, 136 |
| `/keys` with TLS, across namespaces (two runs) | 383, 453 | 111, 138 |
| `/keys` at only 1,000 a second, idling included | 580, 680, 730 | 230, 257, 293 |
| Even traffic, with the page cache dropped all the time (before hot pages) | 595, 658, 716 | 164, 190, 245 |

RocksDB takes 11 to 12 µs on the same lines and prefixes, in its caller's process, with LZ4 and blocks of 4 KiB. The target of 80 µs is missed. `cat --prefix` still takes 7 to 17 ms.

| Step; mostly single runs | µs by `/keys` |
|---|---|
| Cached views and open segments. A connection's thread sleeps in `recv`, and calls the holder on a socket of its own. The holder answers on its network's thread if `RWF_NOWAIT` finds the blocks cached | 124 to 133 |
| Plain lines in place of Huffman codes, and *hot blocks* kept unpacked | 97 to 108 |
| *Hot pages* on the node that is asked | 74 to 91 |

The parts of the first row were not timed apart. Before hot pages a look-up made about five system calls. The kernel had two fifths of its CPU, most of that to switch and wake threads. Allocation had an eighth, spread over
dozens of callers. A bare epoll server takes 44 µs here, and 71 with one hop, so one thread a core is what is left to try. It would need all of `/cdx` to be asynchronous. Among many nodes nearly every look-up has the hop, and here only half do.

**Hot pages.** I had thought that choosing a copy at random would do for busy keys. On 256 machines even traffic reached 106,000 a second, but Zipf traffic fell to 44,000, since the top key alone filled both of its holders.
So a node keeps any page that it gets twice. A cache of answers would not do: a miss beside a popular URL never repeats, but lands on the same holders. A page covers all keys up to its end.

**Under appends** each version opened its whole stack of layers anew, and pins of 30 s kept 24,000 files. With shared layers and short pins there were 4,000, and a look-up just after the appends took 162 µs in place of 220.
That is still 1.6 times a fresh table's, since each layer costs a search.

**Tables far larger than `--memory`**, in single runs on three nodes of 64 MiB: `/keys` took 135 µs on 1.5 GB and 183 on 4 GB while the files were cached, and 295 on 1.5 GB with even traffic and the cache dropped all the time.
In such a run, 9% of the CPU unwinds the exception that ends a read which would wait. Skipping that first try while it mostly fails was not built.

## Links

Queues in hosts and switches are first in, first out, so the only way ahead of a job is to keep them short. While a node serves over five look-ups a second, it has only 2 ms of its link under way, in three pieces to different peers.

| At 100 Mbit/s and 1,000 a second, during nights; one run each | Median, ms | 99th percentile | Night, over its time alone |
|---|---|---|---|
| Half a second under way, as before | 12.5 | 77 | 1.03 |
| 48 KiB or 6 ms | 3.4 | 174 | 1.08 |
| 24 KiB or 3 ms | 2.6 | 30 | 1.14 |
| 16 KiB or 2 ms | 1.6 | 19 | 1.03 |
| 12 KiB or 1 ms | 1.3 | 211 | 1.06 |

Those took the link's rate from the long window, which on a fast link would need seconds to grow. The window that was kept adapts at each look. At 1 Gbit/s it gave 0.5 and 11 ms, and a night of 1.16 times.

| As kept, in every run | Median, ms | 99th percentile | Night |
|---|---|---|---|
| 0.7.0 | 12, 15 | 95, 248 | 1.16, 1.27 |
| Now | 0.8 to 2.2 | 10, 14, 52, 56, 133, 2,075 | 0.99 to 1.22 |
| With one node paused | 0.7 to 0.9 | 7, 9, 76 | 0.88 to 1.03 |

The medians show that the queues are gone. The tails vary too much on this machine to show the target of 25 ms, and the worst run is unexplained. In the one run that was traced, 99 of 107 waits over 25 ms were in its first 0.2 s, while it connected.

On a quiet machine with 32 AMD EPYC cores, the target is met. There 16 nodes sorted and mirrored 3 GB of `gen urls` (`--nodes 16 --mbit 100 --night DIR --nights 1`), so each night's time alone is of one run.
Each load's first seconds have no night. At most 108 waits of a run passed 25 ms, most of them while the client connected or as the first night began.

| Every run | Median, ms | 99th percentile | Longest | Night |
|---|---|---|---|---|
| All up | 0.8 to 0.9 | 9.8, 10.2, 13.7 | 121 to 301 | 0.95, 0.99, 1.07 |
| One node paused | 0.7, 0.9 | 12.6, 12.7 | 128 | 1.02, 1.07 |
| A flood of 19,600 a second, of which 2% were refused | 0.9 | 387 | 2,544 | 1.73 |
| No night; the leader is paused | 0.7 | 8.2 | 183 | |

With those 16 nodes, TLS and shaped links, a look-up cost 274 µs by `/keys` and 283 by `/cdx`, in one run of 3 s each. That includes the clients' handshakes. On the busy machine those cost milliseconds each, since its OpenSSL is set to prefer P-384. That is its operator's choice, and the server follows it.

## Cores and disks

Look-ups run at a higher priority than jobs, so a flood made a night of 0.7.0 take 4.6 and 4.8 times as long. A thread cannot raise its priority again, so look-ups are paced instead, by their own CPU time, while a job has work and no core is idle.

| Share of the cores, and burst | Night in a flood, over its time alone | |
|---|---|---|
| A fifth, 50 ms | 1.5 to 1.8 | A client's TLS handshakes used it up: two runs at 1,000 a second had tails of 92 and 193 ms, and one refused 70 |
| A quarter, 500 ms | 2.5, 3.3 | |
| **A fifth, 500 ms**, and a slower return to all | 1.6, 2.0 | |

A node also refuses at once behind a long queue. Judged by its oldest waiter, that refused four in five of 2,000 clients whom it could have served. It now goes by the queue's pace, and refused 4%.

Nothing new orders the disk's work. Look-ups have threads of their own there, and read nothing ahead.
