# Starting a process: look-ups and small sorts

`cat --prefix` in a new process should answer in 5 ms, and `sort` should be level with GNU sort on small input. In 0.2.0
they took 6.4 ms, and twice GNU sort's time at 1 MB. Profiles showed two thirds of the time in the kernel, mostly page
faults. [client.md](client.md#starting-sooner) has an earlier round.

All figures are from a machine under a load of 55 to 160, with the programs run in random order, 50 to 400 times each
(15 at 12 MB). Times are about twice those of an idle machine, so compare only within a table.

## The handshake's HMAC

| One HMAC in an otherwise empty program, ms of CPU | Least | Median |
|---|---|---|
| None | 1.43 | 2.35 |
| OpenSSL | 2.98 | 4.88 |
| OpenSSL, told to load no configuration, add no legacy names and skip its clean-up | 2.31 | 3.47 |
| libsodium | 1.52 | 2.43 |
| Nettle | 1.59 | 2.39 |

libsodium is in use. Nettle is as quick, but its licence (LGPL) puts terms on a static link. OpenSSL's options save
only half, and would also hold for HTTPS and etcd's TLS.

## Look-ups

| `cat --prefix` on 16 nodes, ms of CPU | Least | Median | Page faults |
|---|---|---|---|
| As 0.2.0 | 5.6 | 8.7 | 501 |
| libsodium, the link options below, and a receive buffer that is not zeroed | 4.1 | 6.2 | 375 |
| The same, exiting without stopping the threads | 3.8 | 5.9 | 376 |
| With TLS: as 0.2.0 | 10.6 | 13.5 | 552 |
| With TLS: now | 8.4 | 12.0 | 518 |

With TLS, OpenSSL has to start anyway, so a new process still misses the aim there. Use HTTP on an open connection.

## Linking

| `sort` of 60 KB, ms of CPU | Least | Median | Page faults |
|---|---|---|---|
| As 0.2.0 | 3.24 | 4.87 | 329 |
| Unused sections dropped, and static initialisers kept together | 3.03 | 4.63 | 297 |
| The same with packed relocations, which need lld 15 or later | 3.09 | 4.50 | 291 |
| The second, at a fixed address | 2.52 | 3.82 | 172 |
| GNU sort | 1.40 | 2.04 | 85 |

The second is in use, though its gain is within the noise: the next table does not show it. Three quarters of the 460 KB
that each start relocates are OpenSSL's tables. A fixed address stays out, because the same program is the server.
Binding all symbols at once was no quicker. A wholly static program crashed at start, and was not pursued: the fault
tests preload a library.

## Small sorts

Input of 1 MB took 1,000 page faults: 245 each to read it, to fill the writer's buffer and to map the output. Now the
input's pages are made resident in one call, and a lone writer writes pieces of 64 KiB. That also took `sort -m` of
250 MB from 411 to 288 ms of CPU at the least. Threads and runs cost three times the CPU of one plain sort, so the limit
for that went from 2 to 16 MiB. Where threads start to win on an idle machine was not measured.

| `sort -o` of URLs, least ms | GNU sort: wall, CPU | As 0.2.0 | Now |
|---|---|---|---|
| 60 KB | 1.9, 1.4 | 3.3, 2.9 | 3.3, 2.8 |
| 300 KB | 2.9, 2.3 | 4.1, 3.7 | 3.6, 3.3 |
| 1 MB | 5.8, 5.1 | 7.2, 5.8 | 5.8, 4.5 |
| 3 MB | 17, 13 | 26, 21 | 11, 7.7 |
| 12 MB | 161, 81 | 151, 71 | 45, 25 |

Below 1 MB the aim is still missed, by what it takes to load the program: sorting an empty file costs nearly as much.
A huge page for the start of the input was no quicker than the one call. No sync is involved, unless the output
replaces an input.
