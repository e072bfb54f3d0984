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

## A lighter second reading

The second reading took every key's checksum again, and on tmpfs each reading read its files twice. But the sum of hashes already proves that the base, less the dropped keys and with the fetched ones, is the first reading's keys.
So the first reading now gives the totals and the files' digests, and the second only counts lines.

CPU seconds to commit, for 1 GB on 64 MiB with 2% added and 1% dropped. Single runs, side by side:

| | `urls` | `captures` |
|---|---|---|
| 0.7.0: a first night; a rewritten one | 14.8; 11.4 | 15.8; 7.7 |
| Rewritten, before | 6.9 | 3.9 |
| After, with other changes of that time | 6.0 | 3.4 |
| Over 0.7.0's first night | **0.40** | **0.21** |

By itself the change took `urls` from 7.6 to 6.4 s. At 128 times memory the night took 50 s, which is 0.49 of the first night in the table above, at another load.

| Tried | Result |
|---|---|
| Hashing each key alone, with AES inlined and NH in 64-byte vectors, so that a holder need not copy its keys into batches (326b4547) | 7.04 s for 7.06 |

**The roofline.** By the profile, one read, finding the lines, the files' digest, a checksum, a hash and a probe take about 1.3 s a GB of `urls`. The holders must decode and hash the table once, which takes 1.4 s, since a change of 3% touches every block.
That is 0.18 of 0.7.0's first night. The join on disk and the second reading add about 1.3 s, and the rest is flat.

Kept hashes still take 16 bytes a key, since a digest that stands for a key must have 128 bits, and 0.7 to 1.3 s a GB after a first night.
