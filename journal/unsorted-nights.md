# Rewritten nights that do not sort

## The problem

A rewritten night sorted all of its input to learn that 97% of it is in the table. The goal was 0.4 of release 0.4.0's CPU and time, whether keys stay on
their nodes or move. Release 0.5.0 kept the sort, and took 0.55 to 0.75. Now [a sieve](#the-sieve) meets the goal on real machines while keys stay. **Where they move, it is still missed.**
This entry has the ways in the order in which they were tried. [shared-calls.md](shared-calls.md) has the calls.

Figures from one machine were taken at a load of 100 to 200 on 32 cores. Rivals ran at the same time or in turns, so only their ratios count.

## Where the time went

A profile of 8 nodes with 3.5 GB of `urls`, at about 850 ns a key:

| Step | Share |
|---|---|
| Origin: reading 7, sorting 15, writing runs 10 | 32% |
| Origin: fingerprints 16, asked keys 10 | 26% |
| Holder: unpacking and hashing the base 11, matching 10 | 21% |
| Holder: the delta and its second copy | 8% |
| Network and the rest | 13% |

The sort itself is a seventh. Even an origin that cost nothing would leave 42%.

## Two ways that do not sort

`bench/unsorted_nights.cpp` (last in 6085cb1e) times an origin alone, on 4.4 million keys and 640 ranges, with the product's reader, hash and packets.

- **Binned.** Each key's range is found among the base's splitters, and the key is appended to that range's blocks. Fingerprints go as now.
- **Kept.** The origin keeps last night's hashes, drops the keys that it finds among them, and sorts the rest.

| ns a key | Keys stay: median of three (range) | Keys move: one run | Written, over N |
|---|---|---|---|
| Reading alone | 49 (37-66) | 37 | |
| Sorted, as in the product | 502 (467-553) | 518 | 0.70 |
| Binned | 392 (351-461) | 473 | 1.01 |
| Kept | 176 (164-203) | 942 | 0.10; 0.69 if keys move |

A fourth run, at a lower load, gave 386, 366 and 160.

**Binned** saves 5 to 22% of the origin's time, so at most an eighth of the night. A search and a scattered copy cost nearly what the sort does. It would lose the prefixes that pay
for the bound, the samples, and the runs that every fallback reads.

**Kept** is the only way that could reach 0.4, and only while keys stay. The prototype is a lower bound: it has 64 bits of each hash, and no ranges, counts
or list of dropped keys. Adding those and the holder's pass over the base gives 340 to 380 ns a key on paper, about 0.4 of release 0.4.0. Against that:

- A dropped key is known only to the origin that had it. If one origin of 800 has lost its hashes, all must read their input again, and sort it.
  So must they if a range has to be sorted anew.
- Every first night must hash and store 16 bytes a key, for a night that may never come.
- Unsorted keys prove nothing of D, so the hashes would need LCPs beside them.
- The fingerprints must stay for keys that move, so it adds a mechanism and removes none.

So sorted stayed in 0.5.0, as one way for both kinds of night. The prototype of kept is at e5b364f.

## What 0.5.0 did instead

| Change | Evidence |
|---|---|
| Hashing each run by itself, with vectors, and reading the asked keys again | With all other work of that time, 43.5 s for 53.1 s on 32 machines |
| Large runs bypass the page cache, as on a first night | Kernel time to commit fell from 10.2 to 5.0 s a node, together with shared calls. Among 272 machines the sort had taken 16 s, against a first night's 10 |
| Huge pages for a large range's hashes; signposts to find a slice; prefetching; no copies of an entry whose fields were just stored | Below |
| The base's keys are copied for the delta only if the copy fits in memory | Decoding twice cost the holder 249 ns a key for 192 on a range of 44 MB, and 272 for 288 on one of 220 MB. A copy that spills also makes every small buffer spill |
| A *locator* of four bytes a packet names a false match | 58.3 MB of sorting bytes for 62.2. Before, such a slice was asked for two more bytes of every hash, and taking those replies was 8% of a real machine's profile |

`bench/update_cpu.cpp` times both ends after the sort. The last three rows together, in ns a key, as medians of five:

| Origins, keys in a range | Before: origins + holder | After |
|---|---|---|
| 32, 0.44 million | 262 + 388 | 216 + 325 |
| 600, 2.2 million | 432 + 578 | 289 + 408 |

The whole night, before the locator:

| | Release 0.4.0 | Now | Ratio |
|---|---|---|---|
| 32 real machines, 2.6 GB each, one run: seconds to commit | 53.1 | 34.7 | 0.65 |
| The same: CPU seconds a node | 32.2 | 21.4 | 0.66 |
| 8 nodes on loopback, 3.5 GB in memory: CPU seconds, rewritten | 38.5 (37.4-39.3) | 31.5 (30.7-34.1) | 0.82 |
| The same, moved | 40.1 (38.4-42.1) | 30.4 (29.5-32.2) | 0.76 |

What is left is flat: no function has over a tenth.

## The sieve

### Why the choice was reopened

On 800 machines a rewritten night took 124 s, nearly as long as a first one, and its slowest origins were never idle. A holder's work can go to its partner, but an origin's cannot. So what counts there is the origin's
cost, and not the median node's. A profile of eight real machines, with slices as small as among 800, was flat: sorting was 11% of the process, and no function had over 7%.
Tuning every item on it added up to about 15% on paper, and binning to 10%. Only leaving out whole passes could do more.

| Considered | Why not |
|---|---|
| Hashing keys as they are sorted | Among 800 origins a slice is two blocks of each run, and both must be decoded to find its ends |
| Binning hashes alone, and reading the input again for the asked keys | About 0.42 on paper, for moved keys too. But it needs a job in two phases, with state on every holder between them, and it unpacks gzip twice |
| Keeping last night's runs, and merging tonight's with them | It still sorts, and doubles the table's disk |
| Kept hashes that only feed the fingerprints | The holder's matching and the fingerprints' bytes stay: about 20% |

### What answered the objections

| Objection | Answer |
|---|---|
| One origin without its hashes makes all sort | It does. But each says what it has as it lists its files, so that is known before any input is read |
| A range may have to be sorted anew | The leader then treats the sifted sources as lost, which it knew how to do. Finished ranges stay |
| Every first night must hash its keys | After the commit, from its runs, at a low priority: 1.7 to 2.5 CPU seconds a node of 49 until mirrored |
| Unsorted keys prove nothing of D | The base's D does carry over, less three times the dropped bytes. A key's loss takes its own prefix, and at most its length from each neighbour's. The dropped bytes are known by subtraction |
| It adds a mechanism and removes none | True: about 1,000 lines |

Hashes are kept by the ranges of the night that first wrote them. Later ranges may be parts of those, so a holder can get hashes of keys beside its range, and ignores them.
The table in memory has only 39 bits of a hash beyond its place. A sum of the whole hashes proves its matches, and a false one makes that node sort.

### An origin alone

4.5 million keys in 640 ranges, at a load of 60 on 32 cores. Medians of three (range), in ns a key. Reading alone takes 40 to 62.

| | Keys stay | Half of them move | All move |
|---|---|---|---|
| Sorted | 466 (436-507) | 420 (398-428) | 307 (294-456) |
| Binned | 426 (301-459) | 333 (314-406) | 316 (291-376) |
| **Sifted**, which sorts unless nine in ten keys are known | 155 (120-201) | 445 (338-477) | 374 (307-396) |

In the last two columns, sifted and sorted are the same code but for a look at a sixteenth of the input, so their difference shows the noise. At a lower load, 18 million keys that stay took 296, 327 and 124.
**Sifted is kept.** Binned would gain up to a fifth of the origin's part on moved nights, but every fallback and every reader of runs would need a second form.

### The whole night

32 real machines with 2.6 GB each, one run a row. CPU is a median node's process.

| | Seconds to commit | CPU seconds | In all / N |
|---|---|---|---|
| Release 0.4.0 | 51.3 | 33.7 | 0.0277 |
| Release 0.5.0, on other machines, where 0.4.0 took 53.9 and 35.7 | 30.3 | 19.6 | 0.0250 |
| The sieve, with linear probing | 16.9 | 11.4 | 0.0121 |
| With buckets of eight cells | 18.8 | 12.4 | 0.0121 |
| An appended night, for comparison | 8.3, 7.9 | 4.9, 5.1 | 0.0098 |

Buckets cut loading and probing from 101 ns a key to 73 in the profile. That run was slower all the same, since its table's pages were fresh: they cost 27 ns a key, against 2.

| Failed | Result |
|---|---|
| Fetching the table's lines one by one, while the next batch is hashed | 195 ns a key against 124 for bursts of eight, side by side. The commit is "Try fetching the sieve's table a batch ahead" |
| Deciding inside the sort whether to load the table | The sort had to set the table's memory aside even where keys had moved, and near the limit would have made a hundred runs. It now looks at the input first |
| Looking only at the start of the input | Files that are dealt anew begin with the keys that stayed: [the figures](release-0.6.0.md#moved-nights-after-a-fix) |
| Deleting a node's hashes once it stores nothing of their table | A node that held no range, or had come back empty, lost them, and the whole cluster sorted. 17 fault cases showed it. Such a node now asks the leader whether the version is still kept |
| Sorting everything for any range that is not updated in place | An empty range at the start of a table of huge keys did that to every night. Where the base has no keys, the sifted sources have all |
| Counting a text model against the ranges, when judging whether the bound can pay for a sifted night | A table whose plan had used all of its budget was sifted, and then sorted after all |

## Never much slower than from scratch

New keys go whole, as sorting bytes. On `tails`, whose D is 0.09 N, the bound cannot pay for many. Ordering such ranges by heads, all at once, had ended the worst case.
But near the limit a night never got that far. Each range's prefixes paid for just one more range, so they went one at a time for 7 s, with the links at an eighth.

Now the plan wants a third of the bound to spare. Otherwise a merge goes by heads from the start, and a rebuild starts from scratch. The estimate had two
more faults: it took the base's size for tonight's, and after a later night it saw only the base's deltas.

| 400 MB of `tails` on 8 nodes at 50 Mbit/s; seconds to commit, single runs | Before | After | From scratch |
|---|---|---|---|
| `merge` of 50% more | 14.1 | 8.0 | 11.9 |
| Rewritten, with 50% more | 19.6 | 11.3 | 11.9 |
| `merge` of 10% more | 1.8 | 5.0 | 11.9 |
| Rewritten, with 10% more | 8.2 | 9.1 | 11.9 |

The load was higher in the runs after, and slowed the last two rows throughout: their first nights took up to 9.9 s for 7.2, and from scratch would take about 8 s on an idle machine. Their bytes did not
change. The last row goes by heads, and so sends every key once, though the bound could have paid for its changes. An update may spend only what would
leave enough to sort every open range anew, and at the start that is little.
