# Reading a spread table that has lost a machine

A reader of a lost range waited for the leader to declare the loss and for the range to be rebuilt. The aim was
first bytes within a second.

    sudo python3 -m bench.fault_timing --input DIR repair-never repair-silent-never read-never

2 GB of `urls` on 16 nodes at 5 Mbit/s, on 14 cores under a load of 40 to 75. A *silent* machine is cut off before
it is killed, so it refuses no connection. Each run reads the first and the last part that the machine held.

| Seconds from the loss | First byte | Silent | Whole part | Silent | Two copies |
|---|---|---|---|---|---|
| Wait for the rebuild (0.1.0, one run each), first part | 8.7 | 10.0 | 15.8 | 17.8 | 26, 28 |
| The same, last part | 8.7 | 9.2 | 15.8 | 10.2 | |
| The reader merges the spread copy (three runs each) | 0.10 to 0.21 | 0.69 to 0.84 | 0.3 to 3.1 | 1.2 to 2.6 | 14 to 26 |

Parts were 307 in the old runs and 396 or 640 in the new, so the times for a whole part flatter the new design.

## Options

**A rebuild on demand that jumps the queue** was not built, because the first row already is one. Rebuilds start in
key order, so the first lost part is at the head of its queue, and it came no sooner than the last. The time goes to
pulling the whole range through one link before a byte is served, and to the 4 s of silence.

**Weaving by the stored order at the spare's holder** was not built. The keys would cross two links, one of them the
very link that the rebuild fills. And an order can be read only from its start, so a look-up would cost a whole range.

**Merging at the reader** needs no order. A spare has the whole count of each of its keys, and every other key's count
is the sum over the origins. So any node can answer "the keys from K on" with no state, and a look-up fetches only
its own keys. The price is a connection and a page for each origin at the reader, and that a part in the middle of a
range is found by counting from the range's start.

## Changing between the copies

The reader cannot tell a silent holder from a slow one, so it does not try. After 0.4 s it races the spread copy, and
it races the segment again if that stalls for 1 s or fails. It must be able to go back, since the runs are freed once a
table is mirrored. Needless races cost nothing that showed: the whole table, 16 parts at a time on saturated links,
took 136 s against 145 and 156 s before. From the moment of a loss it took 150 s against 156 s.

The first version dropped keys below the last one read in every batch. That hid keys out of order from `verify`, and an
existing test caught it. The filter now applies only to a batch that was asked for by key.

## Memory over HTTP

In a node, the merge had no bound. Each origin could send a page that overran by a whole key, and the next key with it.
All connections shook hands at once, and a listing cut up to eight ranges at a time.

| Peak of the serving node, `--memory 64M`, TLS, one run each | 0.2.0 | With a budget |
|---|---|---|
| 24 origins with keys of 1 MiB | 93 MiB, first byte in 0.26 s | 22 MiB, 4.3 s |
| The same without TLS, while the table is also listed | 127 MiB | 30 MiB |
| 300 origins with URLs, from 13 MiB | 31 MiB, 0.41 s | 17 MiB, 0.41 s |

A request now names the longest key that the reader has room for. The origin stops before a longer one and tells its
length, and the reader takes that from a budget before it asks again. So nothing arrives that has not been paid for. A
page ends with the shortest separator, not the next key. When the budget runs out, the merge fails like any other: it is
tried again from the last key, and the rebuilt segment races it. The command line has no such budget.

Two ways to merge any keys in bounded memory were not built. Spooling every slice to tapes is what the rebuild already
does, through a link of the same speed. Dropping the largest keys and fetching them again takes time that grows with the
square of the origins.

## Left

A read that starts while there is no leader waits for the election, as does one that needs to learn where the spread
copy is. Only the leader knows which version is current and which files are where.
