# Finding the heads

Sorting may move at most 2 D, so an origin must learn how much of each key is enough. There were three candidates.

- **Owner-driven ties** (kept). The origin sends what its own run proves, and the owner asks for more of tied heads.
- **Hashed prefix doubling** (Bingmann, Sanders, Schimek, 2020). All nodes hash prefixes of 8, 16, 32 ... bytes and
  look for duplicates in global rounds. Then they send heads and tails.
- **Whole keys**, front-coded, all counted as sorting. Kept where a slice's ledger pays for them.

## How they were measured

`python3 -m bench.heads_rivals` runs all three as one process a node, in the rig's namespaces, with TLS. They share the
product's sorter, runs, packets, network, window of calls and merge, and one 32 KiB text model trained on whole keys.
Ties and whole keys are the product's own code. The hashed kind is `bench/hashed_prefixes.h`: a node sends each distinct
prefix's hash once, Golomb-coded, and gets a packed bit back; at most one in 16 collides by chance.

The time runs from sorted runs to the last written segment. Ranges have fixed owners, so the busiest link decides.
There is no race, order copy, spare or sync, and the plan and handshakes are not counted. Every output was checked.

| | `urls`, `cdx` | `tails` | Short: random, 40 base64 bytes | Real URLs, shuffled |
|---|---|---|---|---|
| 16 nodes | 256 MB, 5 Mbit/s | 80 MB, 5 Mbit/s | 68 MB, 5 Mbit/s | 45 MB, 1 Mbit/s |
| 64 nodes | 512 MB, 2.5 Mbit/s | 160 MB, 2.5 Mbit/s | 137 MB, 2.5 Mbit/s | 45 MB, 1 Mbit/s |

A node owned five ranges at 16 nodes and two at 64; with real URLs, two and one. Those are 558,399 from the End of
Term 2024 seed lists (Apache-2.0). The links are this thin because the nodes shared 12 cores of an AMD EPYC whose load
was 30 to 180. Times are medians of three alternating runs, with their range. A second set of nine such cells on `urls`
was within 9%.

## Bytes and rounds

Each cell is ties, hashed, whole. Rounds are those of the worst range for ties, and global for hashes.

| Input, nodes | D / N | Sorting bytes / D | All bytes / N | Rounds |
|---|---|---|---|---|
| `urls`, 16 | 0.37 | 0.33, 0.33, 0.62 | 0.265, 0.294, 0.230 | 4, 9, 0 |
| `urls`, 64 | 0.39 | 0.43, 0.39, 0.64 | 0.291, 0.326, 0.247 | 18, 9, 0 |
| `cdx`, 16 | 0.07 | 0.69, 0.54, **2.09** | 0.163, 0.165, 0.139 | 8, 10, 0 |
| `cdx`, 64 | 0.07 | 0.85, 0.72, **2.10** | 0.182, 0.185, 0.147 | 21, 10, 0 |
| `tails`, 16 | 0.09 | 0.38, 0.51, **7.60** | 0.657, 0.663, 0.653 | 1, 6, 0 |
| `tails`, 64 | 0.09 | 0.46, 0.69, **7.98** | 0.699, 0.714, 0.691 | 1, 6, 0 |
| Short, 16 | 0.10 | 0.76, 1.59, **6.77** | 0.689, 0.721, 0.676 | 2, 3, 0 |
| Short, 64 | 0.10 | 0.93, 1.82, **7.01** | 0.737, 0.780, 0.716 | 2, 3, 0 |
| Real URLs, 16 | 0.90 | 0.11, 0.11, 0.10 | 0.115, 0.108, 0.090 | 3, 8, 0 |
| Real URLs, 64 | 0.90 | 0.18, 0.20, 0.15 | 0.182, 0.197, 0.131 | 7, 8, 0 |
| `gen binary`, 125 MB, 16 | 0.01 | 1.45, **3.03**, **79.4** | 0.939, 0.945, 0.936 | 1, 4, 0 |

## Seconds

| Setting | Input | Ties | Hashed | Its rounds alone | Whole |
|---|---|---|---|---|---|
| 16 nodes | `urls` | 9.9 (9.8 to 9.9) | 11.3 (11.0 to 11.5) | 1.1 | 8.3 (8.3 to 8.4) |
| | `cdx` | 6.9 (6.0 to 8.0) | 6.3 (6.3 to 8.0) | 0.6 | 5.1 (5.1 to 5.3) |
| | `tails` | 7.5 (7.5 to 7.6) | 7.7 (7.6 to 8.0) | 0.2 | 7.6 (7.3 to 7.6) |
| | Short | 7.0 (6.9 to 7.6) | 7.2 (7.2 to 7.5) | 0.7 | 6.7 (6.6 to 6.7) |
| | Real URLs | 4.6 (4.5 to 4.6) | 4.5 (4.3 to 4.8) | 0.5 | 4.3 (4.0 to 4.7) |
| 64 nodes | `urls` | 12.8 (12.6 to 13.0) | 14.3 (14.0 to 15.0) | 2.7 | 10.8 (10.6 to 11.1) |
| | `cdx` | 8.1 (8.1 to 8.3) | 8.6 (8.3 to 8.9) | 1.9 | 6.1 (5.7 to 6.4) |
| | `tails` | 9.6 (9.5 to 9.7) | 10.5 (10.1 to 11.0) | 0.9 | 9.2 (9.1 to 9.4) |
| | Short | 8.3 (8.3 to 8.7) | 8.9 (8.8 to 8.9) | 1.3 | 7.6 (7.6 to 7.9) |
| | Real URLs | 2.2 (2.0 to 2.6) | 3.3 (2.9 to 3.6) | 1.3 | 1.8 (1.7 to 1.9) |
| 16 nodes, 20 ms round trip | `urls` | 9.7 (9.6 to 9.8) | 11.0 (10.8 to 11.9) | 1.1 | 8.3 (8.1 to 8.3) |
| | `cdx` | 6.7 (6.4 to 8.8) | 6.4 (6.2 to 6.7) | 0.6 | 5.4 (5.0 to 5.6) |
| | `tails` | 7.8 (7.4 to 8.1) | 7.9 (7.6 to 8.2) | 0.5 | 7.7 (7.7 to 8.3) |
| | Short | 7.0 (6.7 to 7.1) | 7.4 (7.3 to 8.1) | 0.6 | 6.7 (6.7 to 6.8) |
| | Real URLs | 4.9 (4.8 to 4.9) | 4.6 (4.5 to 6.4) | 0.7 | 4.7 (4.4 to 6.1) |
| 16 nodes, one paused for 2 s at 0.2 s | `urls` | 11.8 (11.7 to 11.8) | 13.7 (13.1 to 13.7) | 3.6 | 9.4 (9.3 to 10.5) |
| | `cdx` | 7.9 (7.8 to 8.0) | 8.1 (8.0 to 8.4) | 2.4 | 7.3 (7.2 to 7.3) |
| | `tails` | 9.3 (9.3 to 9.4) | 9.8 (9.7 to 10.1) | 0.2 | 7.7 (7.6 to 7.7) |
| | Short | 8.8 (8.6 to 8.8) | 8.9 (8.8 to 9.0) | 2.3 | 6.7 (6.7 to 6.9) |
| | Real URLs | 5.3 (5.3 to 5.5) | 6.1 (6.1 to 6.1) | 2.3 | 5.2 (4.9 to 5.5) |
| The same at 4 s | `urls` | 11.8 (11.7 to 12.0) | 13.8 (13.6 to 14.1) | 1.2 | 10.3 (10.3 to 10.3) |

## What it showed

- **Hashing is a close rival.** At 16 nodes it is 15% slower on `urls`, and elsewhere level within the spread of the runs.
  At 64 it is 6 to 12% slower, and 50% on the small job of real URLs, where each round's 4,096 calls tell.
- **Its hashes are no part of any key.** It sends fewer sorting bytes on `cdx`, because ties send ahead on purpose.
  But in all it sends 1 to 12% more, except for 6% less on real URLs at 16 nodes.
- **Whole keys are the fewest bytes, and as fast or up to 26% faster.** On `cdx` that is the price of the promise,
  which they miss by 5%.
- **20 ms of round trip hardly shows** on links this thin: a dozen rounds are a quarter of a second. Fast links were not measured.
- **A wrong guess: that ties ride out a pause.** Every range needs every origin, so a pause cost ties 0.8 to 1.9 s and
  hashing 1.7 to 2.5 s. Whole keys lost 0.1 to 2.2 s, since an owner can take all that the others have meanwhile.
  What ties offer is that a range can be repeated or raced alone ([stragglers.md](stragglers.md)).
- **Ties can take more rounds than hashing:** up to 21 at 64 nodes, where slices are small.

## Tried for the hashed kind

| Option | Result |
|---|---|
| Starting at 4 bytes | Holds the bound here: 1.67 D on `gen binary` and 0.92 D on short keys. Up to one more round, and the same bytes in all |
| Starting at 2 bytes | 1.97 and 0.94 D: the first round settles nothing |
| Starting at 32 bytes | Two rounds fewer and the same bytes on `urls`, but 5.8 D on short keys |
| Heads that go on to the end of a word | `urls` 0.292 N against 0.294, for 0.37 D against 0.33 |
| One chance collision in 1,024 (in a byte model) | Up to three rounds fewer, and up to 0.009 N more |

Ties stay. They send fewer bytes on most inputs, need no global step, and their ledger proves the bound on any input. A
hashed start of 4 bytes merely met it on these.

The program that ran these rivals, `bench/heads_rivals`, was last on main at fe4677d.
