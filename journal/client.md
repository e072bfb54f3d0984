# Loading, reading and HTTP

## Exporting into N even files

A reader can seek by ordinal, but only whole parts have a known size in bytes.

| Option | Largest of 40 files over the mean | Extra reading |
|---|---|---|
| Guess from each part's mean key length ("Load input, submit jobs and read tables from a client", bda7972) | 1.67 | none |
| Read each part that holds a cut, unless it is under a twentieth of a file | under 1.1 | up to the table again |

The keys were those of `tests/test_tables.py`, where a short hot key shares a part with long ones. The second is
in use. A 3 TB table in 300 shards has parts of a fortieth of a shard or less, so it is never read twice.

## A node lost during a load

At first the leader failed a load at its last step if any chunk was down to one copy. That is safe, but on a large
cluster a long load would seldom finish. The leader now names those chunks, and the client has them copied again
before it asks once more. Committing with one copy and repairing later was not built: `load` would then return
before its input is safe.

## Speed of `cat`

The profile is flat: zstd about 30%, the digest 14%, undoing the front coding 6%, copies 10%. One line stood out.
The cursor copied each key's pointer and size as one vector just after they were stored as two words, which
stalls. Hashing the key first took that function from 9.7% to 3.4% of the profile; the machine was too busy to
see it in the time (3.76, 3.84 and 3.78 s of CPU before, 3.26, 3.86 and 3.62 s after). The digest stays, because
it is all that catches a copy whose blocks are well formed but wrong.

The aim of 600 MB/s a core is met only when the output is thrown away and the nodes' CPU is left out. Writing
to a file in memory brings it to about 500. The kernel then takes about half of the client's time, much of that to zero new pages.

Wrong guess: hashing the keys of each 64 KiB of output together, grouped by length as the sorter does. Decoding, hashing
and copying went from 1.32 to 1.47 times the samples in zstd's sequence decoder (two profiles each). It is in "Try hashing
the keys of cat in batches of like length". Not built, since the profile puts each under 4%: not decoding a batch's last
block twice, and sending blocks from a node's file without reading their slots or checking them there.

### Tight copies

On a busy machine `cat` to a file did 400 MB/s with the nodes' CPU counted, against 462 in 0.3.0. The client's own CPU was the same. But one
slow reply sent all of a node's later ranges to their tight copies, and a hedge asked a tight copy for a whole batch. Even after the first change below, when only 1.4% of
requests went there, the text model showed plainly in the nodes' profile. 2 GB of URLs on 16 nodes, to `/dev/null`, at a load of about 55, three rounds in turn:

| | Nodes' CPU, s | MB/s, with it counted |
|---|---|---|
| 0.3.0 | 0.96 to 1.01 | 791 to 820 |
| Before | 2.04 to 2.53 | 474 to 541 |
| A node is left only after two slow replies in a row | 1.32 to 1.50 | 617 to 676 |
| And a hedge asks for 64 KiB | 1.10 to 1.41 | 632 to 725 |

That is still behind 0.3.0, which has no tight copies. A quiet machine should cause no hedges, but none was timed.

## Look-ups

The aim is 5 ms at the 99th percentile. A new process misses it: `prefixsort --version` alone took 4.7 ms on the
same machine, and a look-up 12.7 ms, half of it in the kernel and a good share of the rest in starting OpenSSL.
Over HTTP the node keeps its connections, and a look-up is one call to the leader and one to a holder: 2.5 ms.
Caching a table's ranges would save the first, but could serve a table that has been replaced, so it was not built.

### Starting sooner

A look-up in a new process, on 16 nodes, and small sorts: 400 of each in turn, under a load of 60, so the least time
and the CPU time say more than the median.

| Milliseconds | Least, before | After | CPU, before | After | GNU sort: least, CPU |
|---|---|---|---|---|---|
| `cat --prefix` | 6.9 | 3.9 | 7.6 | 4.6 | |
| `sort` of 1 MB | 5.9 | 3.6 | 9.0 | 4.5 | 3.4, 4.3 |
| `sort` of 60 KB | 2.1 | 1.8 | 2.9 | 2.3 | 0.9, 1.2 |

etcd was never on the path. The first HMAC made OpenSSL load all of its algorithms, so for a while the handshake computed it
over plain SHA-256, as in this table. That helped only without TLS, and meant our own HMAC on deprecated calls, so it
now comes from libsodium ([start-up.md](start-up.md)). The client asked three nodes for the leader and now asks one. Both commands
defined every other command's options. The guess that small sorts were slow for the same reasons held only at 60 KB: at 1 MB
the time went to nine threads and to writing and merging runs.

What is left is mostly page faults, 323 against GNU sort's 101, of which about 110 relocate the program. Linking at a fixed
address saved 0.45 ms. It was not kept, because the same program is the server and should keep its random addresses.

## HTTP: a thread a connection

The client library blocks, so each connection gets a thread, up to 64, and an idle server is one thread in `poll`.
With 90 callers at one 64 MiB node for 25 s, while it also sorted their jobs (40 uploads and 327 whole reads of
21 MB, and 6,886 scrapes), every request succeeded and the node peaked at 41 MiB.
