# Many origins, and small slices

## The problem

Keys that are dealt to 1,000 origins seldom meet their neighbours before the owner merges them. Real URLs then take
0.22 to 0.26 N on the wire, against 0.05 to 0.07 N when merged. Can the owner, which sees all slices, give that back?

`build/many_origins` runs the product's exchange in one thread, from runs to a segment, with 1,000 origins and whole keys.
Bytes include each call's framing, but not the job's model. CPU is in ns a byte of input, without sockets, on an AMD EPYC
under heavy other load. Runs of one setting differed by up to 40%, so only large differences in it count.

- Real URLs are 558,399 from the End of Term 2024 seed lists (Apache-2.0), as one range: slices of 558 keys, 23 KB front-coded.
- `urls` are 2 GB in 16 ranges, of which four were measured: slices of 1,244 keys, 100 KB.

## Candidates

Each total is what goes to the owner, plus the hints that go back to the origins or the first of two hops. The owner learns
from its first 32 slices. All candidates start from the third row's model.

| Way | Real URLs: bytes / N | CPU | `urls`: bytes / N | CPU |
|---|---|---|---|---|
| No model | 0.256 | 25 | 0.420 (some slices cannot pay, and go as heads) | 24 |
| The job's model of up to 32 KiB, as release 0.2.0 trains it | 0.256 | 27 | 0.268 | 17 |
| **The same, from a sample without repeats** | **0.224** | 20 | **0.265** | 16 |
| A model for the range, 4 KiB | 0.287 = 0.208 + 0.079 | 28 | 0.312 = 0.282 + 0.029 | 14 |
| A model for the range, 32 KiB | 0.772 = 0.153 + 0.619 | 63 | 0.410 = 0.264 + 0.146 | 19 |
| Two levels, groups of 4 | 0.361 = 0.193 + 0.168 | 43 | 0.455 = 0.256 + 0.199 | 21 |
| Two levels, groups of 10 | 0.375 = 0.173 + 0.201 | 43 | 0.489 = 0.250 + 0.239 | 21 |
| Two levels, groups of 32 | 0.369 = 0.152 + 0.216 | 34 | 0.499 = 0.242 + 0.257 | 19 |

The next two need other records, so they only pack and unpack, and their CPU compares with the first row here. A
*reference list* holds common prefixes, from which a key may start. With *hashed folders* an origin sends four bytes for all
up to a key's last slash, and the owner asks for the folders that it has not yet seen.

| Way | Real URLs: bytes / N | CPU | `urls`: bytes / N | CPU |
|---|---|---|---|---|
| Plain front coding | 0.224 | 17 | 0.266 | 10 |
| Reference list of 16 | 0.226 = 0.223 + 0.003 | 21 | 0.266 = 0.265 + 0.001 | 13 |
| Reference list of 256 | 0.238 = 0.217 + 0.020 | 21 | 0.269 = 0.265 + 0.004 | 11 |
| Hashed folders, where they add 12 bytes or more | 0.222 = 0.221 + 0.001 | 34 | 0.315 = 0.315 + 0.001 | 25 |
| The same from 24 bytes | 0.222 = 0.221 + 0.001 | 42 | 0.303 = 0.302 + 0.001 | 25 |

**None is worth building.**

- A hint serves one slice, in which front coding would have sent it at most once. So it saves less than it costs. Every
  node is both origin and owner, so the way back is no freer than the way there. Larger slices did not change that: a
  range's model lost 21% on real URLs at 128 origins (148 KB), and 15% on `urls` at 385 KB.
- Hashes avoid the way back, but save 1% for a second round. So the loss seems to lie after the last slash.
- Two levels send every key twice. They pay only where the first hop is free, as among the nodes of one machine or
  behind a thin uplink. Groups of ten would then save 23% on real URLs and 6% on `urls`. With one node a machine and
  equal links, they cost 61 to 88% more.

## What it did find: repeats in the model's sample

Release 0.2.0 samples 256 places, each at the start of a block of a run. A source under 4 MB has fewer blocks, so the same
stretches come up many times. Training then sees no unknown word, and the part that it holds back is not unseen.
Since 0.3.0 it takes no more places than there are blocks, and more from each. On real URLs:

| Bytes / N | No model | 256 places | A place for each block |
|---|---|---|---|
| 1,000 origins, a model of up to 32 KiB | 0.256 | 0.256 | 0.222 |
| 33 origins, 8 KiB | 0.141 | 0.130 | 0.124 |
| A whole job on 32 nodes, to commit | | 0.159 | 0.154 |
| A whole job on 16 nodes, to commit | | 0.130 | 0.128 |

This helps small jobs only. One as small as the first row's gets no model, since it would cost more than it saves.

## What a slice's size costs

All 2 GB of `urls` at 1,000 origins, cut into 96 ranges down to one. Front coding depends on how many keys an origin has, and
not on where they are cut.

| Slice, front-coded | Whole keys: bytes / N | CPU | Heads and tails: bytes / N | CPU |
|---|---|---|---|---|
| 16 KB | 0.266 | 20 to 24 | 0.296 | 34 |
| 24 KB | 0.263 | 18 | 0.287 | 27 |
| 48 KB | 0.260 | 15 | | |
| 96 KB | 0.259 | 16 to 20 | 0.273 | 16 |
| 192 KB | 0.258 | 14 | | |
| 385 KB | 0.258 | 12 | 0.271 | 17 |
| 770 KB | 0.258 | 13 to 19 | 0.270 | 26 |
| 1.5 MB | 0.258 | 16 | 0.270 | 21 |

Real URLs took 0.224, 0.227 and 0.235 N in slices of 23, 12 and 6 KB.

Sockets add to the CPU. With `bench.heads_rivals` on 64 nodes, whole keys of 512 MB of `urls` took 12.8 CPU seconds in 4,096
slices, 15.3 in 20,480 and 25.4 in 65,536 (medians of three). That is about 0.2 ms a slice at both ends together, or
10 ns a byte at 16 KB and 1 ns at 128 KB.

| Against slices of 16 KB | Result |
|---|---|
| **Fewer ranges**, with slices of 96 KB | 3% fewer bytes with whole keys and 8% with heads, and less CPU. Nothing more above 200 KB |
| Two levels, groups of 32 | 0.494 N against 0.266, and 33 ns against 21 |
| Batching by peer | Not built. It could save only the calls: 100 bytes a slice, under 2%, and a part of those 0.2 ms. Fewer ranges save both |

So the planner's rule stands. By default it aims at slices of 128 KiB, and goes down to 16 KiB only to keep every link busy.
