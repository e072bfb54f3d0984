# Key file version 5: its index, its deltas, and a night by seeks

## The problem

Release 0.7.0 stored blocks of 64 KB, each with a slot of 40 bytes and a whole first key. A look-up searched the slots on disk, at two reads a step. A night
decoded all of every range that got a key. With the [small blocks](small-blocks.md) of 1 to 2.5 KB that look-ups need, the slots alone would be 2 to 4% of a
file, and the first keys more. And two deltas could not be merged without reading their base.

Figures are from two runs of `build/key_file_bench`: one thread's CPU time, best of three, files in the page cache, on a busy machine where runs differ by up to a half.
*urls* and *captures* are 200 MB of generated keys, and *real* is 45 MB of real URLs. Nothing here was measured on a cold disk or a cluster.

## The index

| | urls | real | captures |
|---|---|---|---|
| Stored bytes a block | 1,386 | 940 | 2,526 |
| Pages, as a share of the file | 1.04% | 1.92% | 0.61% |
| Top level in memory, as a share of the file | 0.010% | 0.047% | 0.008% |
| Look-up with a new cursor, µs | 11 | 18 | 15 |
| The same on 1 and 3 deltas | 22, 42 | 66, 114 | 30, 58 |
| Scan forwards and backwards, µs a key | 0.11, 0.16 | 0.05, 0.11 | 0.27, 0.35 |
| `check`, GB/s | 6.4 | 3.7 | 7.5 |

- **Both levels stay front-coded in memory,** with a whole copy of one entry in about 30, as LevelDB has restart points. The copies are made on loading, and are
  spaced by their own length, so a shared prefix of 1 MiB is held twice and not once for each page.
- **Long separators that differ** would still make the top level as large as the file. So it has room for one longest key and a 4,096th of the file. Past that,
  a separator is cut short, and a search that lands too late bisects the pages. Cutting separators in the pages too was rejected on paper: each block under a
  long prefix would have to store that prefix again.
- **A block's checksum is seeded with its ordinal,** which a remote reader can count. A sound block of another file, with the same offset, size and ordinal, passes
  a read, but not the digest in `check`. A random salt would catch it sooner, but two writers of the same keys would then make different files.
- **Backwards** is one class for all versions and layers: it reads a stretch forwards, notes what each key overwrites, and undoes that.
- **Runs keep version 1.** Writing and reading one in version 5 with the empty model took 0.77, 0.16 and 1.50 µs a key, against 0.46, 0.10 and 1.23.
- **A small delta has the empty model,** because a model is 35 to 50 KB. Such blocks are six times as large, which is why look-ups on *real* are slow above. With
  blocks of 6 KB in place of 24 they took 33 and 55 µs, for 3.7% more bytes in the delta. That is not done, since the same size serves `--optimize cpu`, where it was not measured.

## How a delta names what it removes

Bytes for each changed key, when a rewritten night removes or adds 1% at random:

| | urls | real | captures |
|---|---|---|---|
| Removed, by the parent's ordinals (0.7.0) | 1.50 | 1.31 | 1.53 |
| Removed, by key, packed by the model | 25.7 | 7.3 | 54.6 |
| Removed, as an edit (chosen) | 2.77 | 2.44 | 3.67 |
| Added: the key, and now its edit too | 25.7 + 1.7 | 7.3 + 1.7 | 54.7 + 1.7 |

The plan was to remove by key. That costs 6 to 36 times today's bytes between holders.

Ordinals of the *base* cost as little as the parent's. But the two copies of a segment may have different layers, and a holder flattens a layer while deltas rest on it.
Either would spoil them. The parent's ordinals depend only on its keys.

What kept such deltas from merging was that nothing said where the lower one's keys lie among the base's. So a delta now counts that too, and becomes an edit
script: keep, remove, add. Scripts compose by arithmetic, any number in one pass (`merge_deltas`, 0.6 to 2.2 µs a key). A removed prefix is one edit. An edit also has the bytes
that it removes, so that a position in the stack is the parent's, less those bytes, plus the delta's own. Storing them only now and then would be smaller, but a merge would need the base again.
The price is that a night which replaces 1% has a delta 7 to 32% larger than with bare ordinals.

## A night by seeks

**D.** Number the keys by ordinal, repeats included. Key *i* adds min(its length, 1 + its larger LCP with keys *i* - 1 and *i* + 1). A repeat has its whole length as LCP, so
duplicates need no rule of their own. A change therefore alters the terms of one neighbour on each side, and those depend on one more.

The *excerpt* is the base's changed keys with two more on each side, and its first and last two. The ordinary update runs on the excerpt as if it were the base.
A key at the edge of a gap gets a wrong term, but the same one before and after. So

    D tonight = D of the base + D of the changed excerpt - D of the excerpt

and likewise the keys, bytes and distinct keys. Digests are sums over the changed keys. One neighbour is not enough: the model test fails with it.

- **Range edges.** The first and last keys and their neighbours are in the excerpt, so the edges come out as from a scan. The leader joins ranges as before.
- **`-u`.** A segment's D is that of its input, with repeats, but the next night starts from the keys that were kept. So a segment from which `-u` dropped a key also
  stores `kept_prefix_sum`. A base that lacks it, or that has repeats when `-u` is first given, is scanned once.
- **Removals.** A listed key or prefix is one seek. Each key that is removed is read, because the digest needs it.
- **Parts** are cut greedily, so one new key may move every cut. Each is found by a search of the ordinals for a position: the base's, plus what the changes before it add. The
  search is by the secant method, and holds 128 changes at a time.

| µs for each added key: by scan, by seeks | urls | real | captures |
|---|---|---|---|
| 6% added | 3, 6 | 3, 4 | 12, 12 |
| 3% | 6, 8 | 3, 4 | 14, 15 |
| 1% | 14, 9 | 10, 8 | 42, 19 |
| 0.3% | 43, **13** | 28, **15** | 88, **22** |
| 0.3% by seeks, on three deltas | 22 | 22 | 29 |

So a night seeks if it changes under one key in 100. One line on four deltas took 0.5, 0.7 and 1.4 ms and read 67, 95 and 124 KB, in ranges of 8, 42 and 200 MB of urls.
That grows with the top level and with the number of parts.

These still scan: a range with a layer of an old version, new bounds or a new part size, and a rewritten night that compares keys or drops them by hash.

## One file for many ranges (on paper only)

A holder's ranges do not overlap. Taken in order they are one sorted sequence, and their parents laid end to end are one parent. So one ordinary delta can hold
all their keys and edits, with a metadata record for each range. That record needs the four sums of the edits at the range's start, and its first record of parts.
An edit is ended at each range's border, and a reader subtracts those sums. Such files merge range by range.
The key file needs nothing more for this: it already holds any number of metadata records, and seeks by ordinal. The store does, since it must keep the file while any of its ranges lives.

## Review and fuzzing

`scripts/fuzz` runs libFuzzer with ASan and UBSan. Checksums do not stop it, and it changes the CPU level between writing and reading. These runs had up to 5 minutes
each, and started from real CDX lines and URLs and from generated CDXJ.

| Target | Inputs | Found |
|---|---|---|
| A damaged model | 110,000 | |
| A damaged block | 1,250,000 | |
| A damaged file | 317,000 | An index that disagreed with its blocks or footer failed an assertion |
| Damaged edits | 143,000 | So did a reverse scan. Sums that wrapped made a reader loop for ever |
| Round trips of mutated lines, with keys of up to 1 MiB | 45,000 | |

Reading found worse. A cursor that was used again after a failed read had already moved on: in a test it gave 114 of 300 keys, with no further error. A segment's cursor
lost its deltas that way. And an unchanged delta of 0.6.0 passed for a new one, so a merge would have given it a wrong `parent_digest`. All of these are fixed.

ASan cannot see an overrun that stays within a buffer's padding or spare room. Readers' pages were only read through, not fuzzed.
