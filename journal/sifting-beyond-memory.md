# Sifting beyond memory

## The problem

[The sieve](unsorted-nights.md#the-sieve) needs 12 bytes of memory a key, so a node with more keys kept no hashes, and sorted all of a rewritten night. And each night wrote all hashes again.

## A join on disk

Hashes go to partitions in a scratch file, each with the gap since that partition's last. Each partition is then played on the ordinary table. That gives the numbers of the lines
that are new and of the hashes that are gone, and a second reading picks those out. A note has only 64 bits of its hash, since the sum of whole hashes proves the result anyway.
The totals of both readings must agree.

Two rivals were weighed on paper. Partitioning the lines themselves needs no second reading, but writes all of the input. A second reading that looks each key up among the new hashes
could use many threads, but at 128 times memory even those do not fit.

## Layers of hashes

A night appends its added and removed hashes to the file. A sieve takes the removed ones out of its table as if they were input. The file is written anew when an eighth is removed,
at 256 layers, or when its records have become very small.

## Measurements

`bench.deep_nights`: four nodes of 64 MiB, of which one has all the input, in memory. Single runs at a load of 100 to 350 on 32 cores, so CPU varies by a third. Every table and its D were checked.

| Input, in memories | 4 | 16 | 128 |
|---|---|---|---|
| 0.7.0's first night, CPU seconds: to commit, in all | 2.9, 4.3 | 11.2, 16.1 | 102, 138 |
| Rewritten night to commit: 0.7.0 | 3.2 | 11.6 | 97 |
| Sifted | 2.1 | 7.7 | 54 and 65 |
| Over that first night to commit | 0.72 | 0.69 | 0.53 and 0.64 |
| MB written in all: 0.7.0, sifted | 285, 98 | 1,325, 378 | 10,956, 4,626 |
| MB written by an appended night of 0.3%, with its hashes | 3 | 9 | 62 |

**The target of 0.35 is missed.** The profile is flat: copying from the kernel has 9%, the holders' decoding 10%, hashing at both ends 8% and the join 5%.
A holder must decode and hash its whole range to find the dropped keys. If a kept hash said which block its key is in, it could seek.

At 128 the nodes spent 46 to 53 s more after that commit. The first night had cut 416 parts, and the next two nights split them into 1,114, whose pieces are then rewritten.
