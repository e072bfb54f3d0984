# An owner's passes over a key

## The problem

With [one stored form](one-stored-form.md), an owner took 6.3 s a GB of URLs from packed slices to a proven segment. It unpacked all slices into memory, hashed each key three times,
and unpacked each tail of a CDX line twice. The aim was 2 s. **It now takes about 0.65 of what it did, and 3.8 s at best, so the aim is missed.**

`build/exchange_cpu FILE 16 10 DIR WAY` on 200 MB: ordering plus writing, in s a GB. Both builds ran at once on one core of a busy machine, which adds up to a fifth. Medians (ranges) of three.

| Keys, way | Before | Now | Stored / N |
|---|---|---|---|
| `urls`, whole | 7.0 (6.7-7.1) | 4.6 (4.4-4.6) | 0.237, 0.234 |
| Real URLs, 45 MB, whole | 5.5 (5.4-6.2) | 3.3 (3.2-3.5) | 0.077, 0.072 |
| `cdx`, heads | 4.4 (4.0-4.4) | 2.9 (2.8-2.9) | 0.148, 0.147 |
| `captures`, whole | 2.9 (2.8-3.2) | 1.9 (1.8-1.9) | 0.066, 0.064 |
| `skew`, whole | 3.7 (3.4-3.7) | 2.4 (2.3-2.5) | 0.122, 0.120 |
| `deep`, whole | 0.26 (0.23-0.30) | 0.16 (0.15-0.16) | 0.006, 0.005 |
| `stems`, whole where it pays | 5.3 (4.6-5.3) | 3.4 (3.4-3.4) | 0.602, 0.595 |
| `tails`, heads | 5.1 (5.0-5.3) | 3.9 (3.7-4.0) | 0.708, 0.698 |
| `urls`, 800 origins, one range | 9.5 (9.1-11.3) | 7.6 (7.5-7.9) | 0.241, 0.238 |

## The changes

The first four were timed only together. Their gains are from the codec's own timings and from profiles.

| Change | Gain, s a GB of `urls` |
|---|---|
| [The model in vector lanes](vector-model.md) | 1.9 |
| **One digest, from the proof.** The writer unpacks each block that it has packed. The totals, D, parts and recovery file are taken from those keys | 0.2 |
| **Slices stay packed.** The merge unpacks one block of each when its turn comes | 0.3, and a third of the memory |
| **Tails stay packed** until the proof, unless two heads are equal | None: it is for CDX lines |
| The order's codec is chosen on 2 KB of it | Among four origins each record was packed three times. Those codecs had 4% of a job's profile |
| `--optimize cpu` packs segments by the model too | See below |

**What proves the stored bytes.** The owner compares a checksum of each block's heads, LCPs and counts before and after. The segment's digest is that of the unpacked keys, and the leader commits
only if the digests add up to the input's. So a wrong tail now fails the job and not just the range. Other writers still compare whole keys by themselves.

**When slices are unpacked first.** Blocks are merged directly if all slices came as blocks, none has a long key, and one block of each fits the merge's memory or a loan from the sort.

**Whole CDX slices** are taken as heads whose tails are already there. A tie is settled by the rounds that heads have anyway, without a call. The other way was to unpack tails inside the
loser tree, which would have had to carry them through its groups and earlier passes. A block that has turned to text can put a whole line beside its own head, and such a slice is unpacked.

**`--optimize cpu`** stored segments without a model. Best of six for each range:

| Without, with the model | s a GB | Stored / N |
|---|---|---|
| `urls` | 2.8, 3.8 | 0.669, 0.234 |
| Real URLs | 2.4, 2.6 | 0.122, 0.072 |
| `captures` | 2.8, 1.4 | 0.268, 0.064 |

It saved a second on URLs, but then the disk and the mirror took nearly three times the bytes. So there is one way to store a segment.

## What stands in the way

The 3.8 s on `urls`, divided by a profile:

| Unpack slices | Merge | Parse | Code | Unpack to prove | Digest | Rows, copies, kernel |
|---|---|---|---|---|---|---|
| 0.55 | 0.45 | 0.7 | 0.5 | 0.55 | 0.2 | 0.85 |

All but the model comes to 1.5. To reach 2, an owner would have to neither parse nor code, and unpack only once. That needs keys whose bits can be copied, which contexts across keys and shared lanes prevent.

| Option | Verdict |
|---|---|
| Blocks of 16, 8 or 4 KB on the wire, so that a merge fits the cache | 3.8, 4.0 and 3.9 s against 3.9, for up to 1.6% more bytes. The cache was a wrong guess |
| Taking over fields from the wire | Not built again ([small-blocks.md](small-blocks.md#taking-over-in-a-merge)). It would save 0.6, and cost an estimated 0.35 |
| A recovery file made of the local origin's blocks | Not built. Among four nodes it would save about 0.5. But such a file has each key's count in the whole range, which readers and rebuilds rely on |
