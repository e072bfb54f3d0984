# Limits: size, skew and the byte bound

## Too large for the test suite

`python3 -m bench.limits SCRATCH CASE`, on a shared AMD EPYC. Three nodes of 64 MiB and one thread shared two or three
cores with other work, so CPU seconds say more than wall time. One run each; every answer was checked.

| Case | Input | Wall | CPU | Peak memory | Sorting bytes, of those allowed |
|---|---|---|---|---|---|
| `tenfold`: URLs, all on one node | 0.67 GB | 10.1 s | 14.7 s | 42.8 MiB | 4.0% |
| `hundredfold`: the same | 6.71 GB | 119.9 s | 151.9 s | 48.4 MiB | 3.5% |
| `one_pair`: over 4 GiB from one node to another, which received 4.98 GiB | 16.07 GB | 178.7 s | 166.3 s | 38.4 MiB | 47% |
| `large_count`: 4,404,019,200 empty keys | 4.40 GB | 67.6 s | 85.0 s | 24.9 MiB | 0.8% |
| `million_files`, shared, a key each | 0.04 GB | 40.7 s | 61.4 s | 31.2 MiB | 19% |
| `tiny_job_on_200_nodes`, without TLS | 0.04 GB | 1.3 s | 3.8 s | 22.3 MiB | 1.5% |

Ten times the input took 10.3 times the CPU and 5.6 MiB more memory.

## Memory with huge keys

48 origins with near-equal keys of 1 MiB took an owner to 123 MiB under `--memory 64M` (`huge_twins`). The merge was
the known cause. Going through every place that holds a key for each of many things found more:

| Held | For each | Now |
|---|---|---|
| A record | Origin, in a merge | Passes, with a fan-in set by the longest records on disk |
| A key | Origin, in a rebuild or weave | One key: the prefix comes from the key before |
| A packet | Reply in flight, and session in mid-reply | Pieces, and nothing between calls |
| A key, a block and two bounds | Run of a slice being served | Runs with long keys are merged down; one bound for all |
| A sample and its last key | Child in the tree | Merged whenever they pass 5 MiB |
| 32 bytes | Spilled chunk of a tape, so 1.6% of a range on 1,000 small nodes | The links are on disk |

That gave 33 MiB, and 30 MiB on 200 nodes. Three jobs at once then still peaked at 71 to 87 MiB, since one job's sort
runs beside another's exchange. Causes: two ranges each writing a segment and a spare, the text model's working room
for a 1 MiB text on every thread, three models trained at once, and splitters of 900 KB. The last was my own doing: I had
raised their limit, which took 8 nodes with such a shared prefix to 38 ranges, and one job alone to 65 MiB. Memory is
the promise and balance a goal, so the limit went back down. Three jobs now peak at 45 to 60 MiB
(`three_jobs_with_huge_keys` is one such case).

## Trying to break the bound

`tests/attack_bound.py` ran the 23 families of `tests/hostile_keys.py` with four seeds on 3, 8 and 30 nodes, with TLS
on. Two of the families aim at slices that go as whole keys. The worst of the 276 jobs used 0.53 of its bound.
`src/exchange/ledger_test.cpp` holds each slice to its own share, 15/8 of its keys' distinguishing
prefixes plus 4,500 B, and that claim failed: 12,184 B against 12,131 B.

The cause is keys whose distinguishing prefix is one or two bytes. A first head goes two bytes past what is
proven, and has a length, an end and a flag: about 5.1 B, against 3.75 B earned. It stays so, because a shorter
head would not prove enough to pay for its first tie. A job has at most 65,536 such keys, so their debt is under
128 KiB a job, which the planner sets aside. Going through every case of a key by hand, and then in a test, found a
second debt: a key that shares under two bytes with the one before it, and is tied once, costs 10⅜ bytes for a
prefix of 5. The planner now sets aside 33 KiB a source for those.

## Skew

The most that a node received, over the mean, on 8 nodes with 40 to 120 MB; 8 runs before and 30 after, on busy cores.

| Input | Ranges before, after | Ratio before | Ratio after |
|---|---|---|---|
| Half of the bytes in neighbouring keys of 500 KB | 25, 35 | 2.54 to 2.87 | 1.09 to 1.32 |
| Most bytes pack to nothing | 25, 36 | 2.38 to 3.48 | 1.19 to 1.42 |
| Half of the bytes are one key | 48, 48 | 1.09 to 1.29 | 1.07 to 1.20 |
| Sorted across the nodes | 26, 48 | 1.22 to 1.74 | 1.13 to 1.23 |
| Reversed | 26, 48 | 1.30 to 2.07 | 1.15 to 1.26 |
| All on one node | 164, 267 | 1.17 to 1.23 | 1.15 to 1.23 |
| One node with ten times the others' input | 26, 37 | 1.29 to 1.51 | 1.10 to 1.19 |

On more nodes, one run each:

| Input | Nodes | Ranges before, after | Ratio before, after |
|---|---|---|---|
| 4 KB stems, 50 MB a node | 32 | 48, 219 | 1.69, 1.18 |
| Random keys of 40 bytes, 16 MB a node | 48 | 25, 48 | 2.73, 1.05 |
| Sorted random keys, 4 MB a node | 48 | 25, 244 | 3.20, 1.40 |
| Random keys of 4 KB, 10 MB a node | 76 | 25, 36 | 4.04, **2.19** |

**More ranges.** The planner had priced a handshake into every slice, asked origins that could have no keys, spent
half of its eighth on ranges and ignored each key's first four bytes, which is all that random keys have. Merging a
source's runs for proof is what helps the stems. Sorted input crosses once: 0.97 N, whoever owns a range.

**A limit on intake.** More ranges were not enough, since a fast node takes more and a spare can be a whole range. The
first design had no quota, for fear of idling fast nodes. One of 1.3 times the mean idles only a node that is faster
than that, and lapses when the others take nothing for a second.

**Ranges far above their share.** There were two such inputs, the table's first two. Every block of a run had weighed
the same, though a huge key's is thirty times larger and a padded one's next to nothing on the wire. A first fix
spread a huge key's weight over both sides of its block, and one run in 20 still reached 1.59. Now a huge key starts a
block and keeps its own weight, and the limit is 1.2 where a node has under eight ranges.

**Not built**, on reasoning alone:

| Option | Why not |
|---|---|
| Split a range again | Its size shows only once its heads have crossed, and their credit is then spent. What still makes a large range cannot be split: one key on many nodes, a prefix too long to be a splitter, or a budget that pays for no more ranges |
| Spend what finished ranges left over | Ranges in flight must still be covered at their worst case, so no more owners could work at once |
| Credit from samples that share a stem across nodes | Only the sampled keys are proven: 48 of 4 KB earn 24 KB, and a range on 76 nodes costs 290 KB |

The last row of the second table stays a miss. A slice's worst case, 42 rounds of framing, is far above its usual cost,
and only a protocol with fewer rounds would lower it.

## The counters against the kernel

`tests/test_honesty.py` reads each socket's received bytes with `ss`. With and without TLS, every follower's meters
equal the kernel's count to the byte in both directions, which covers every connection between nodes, and the
report's sorting, replication and mirror bytes equal the meters. The report's upkeep is smaller than the
kernel's remainder, because it ends at the verdict. Gathering the report, storing it and the orders to delete
come after that, and count as the cluster's upkeep: under 16 KB on four nodes.
