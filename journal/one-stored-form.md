# One stored form

## The problem

Release 0.7.0 stored a segment in two forms. The owner wrote a quick one. For the mirror it unpacked that, trained a model, and packed a *tight* one, half the size and
three times as dear to read ([pack-once.md](pack-once.md)). A third form existed only on the wire ([mirror-transfer.md](mirror-transfer.md)).
So keys were packed three times, a range that lost its first copy stayed slow, and the leader, the compactor and readers all had to know which copy was which.

[Small blocks](small-blocks.md) and an [index](key-file-5.md) make one file both small and quick to seek in. Now the owner writes that file, and every copy of it is the same bytes.
The price is paid before commit: see [tails-on-the-wire.md](tails-on-the-wire.md).

## What was deleted

Without tests, the change took out 2,033 lines and added 1,215.

| Gone | In its place |
|---|---|
| The writer of tight copies, and each node's own models for them | The job's model. The reader stays, in `format/legacy` |
| The *pagers*, which repacked segments and chunks for the wire, the restorer at the other end, and the pace that chose between them and stored bytes | A plain copy. The model is left out if the target has it loaded |
| The parcel, a wire format for recovery files and deltas | A key file. Two cases are written again on arrival: a recovery file sent without its order, and a small delta |
| The leader's knowledge of forms, and a second threshold in the compactor | Nothing |
| Holders that unpack tight blocks for every reader | Stored blocks and the model, once a reader has had 96 KB. Look-ups, files of older releases, and HTTP reads through nodes under 256 MiB still get blocks that need no model |

## Which model a file gets

Each file holds its model, so that it can be copied and read alone. A model must therefore save more than its own size in each file.

| File | Model |
|---|---|
| A job's segment or recovery file | The job's, or none with `--optimize cpu` |
| A rebuilt segment | That of its recovery file |
| A delta | That of the whole file below it, if the new keys, front-coded, are eight times the model's size. Otherwise none, but it travels packed by the job's model, which both ends have |
| A rewritten segment | The best of three: its own, none, and a rival that the node trains on up to 16 of its segments of that job |

A rewrite packs eight stretches of 16 KB with each candidate, and adds the model's size. The segment's own model stays unless another saves a sixteenth.
Without the rival, a table that began with 1 KB, with other keys or in an old release would never get a good model. `tests/test_stored_form.py` holds the first two to 1.15 times a fresh table.
Training borrows the sort's memory, so a rewrite beside a sort may have no rival. Each holder rewrites by itself, so after that two copies have the same keys, but perhaps not the same bytes.

## How stored bytes are proved before commit

With two forms, a packer's bug spoiled one copy. Now it would spoil both, and checksums would not show it, since they are taken of packed bytes.

1. The writer decodes each block that it has packed, and compares a digest of the keys and counts, in order, with what it was given. If they differ, the file is never published.
2. A copy's target syncs the file, and reads it back past the page cache against its checksums. So does a node that rewrites one.
3. The leader commits only if the ranges' counts and digests add up to the input's.

Step 1 takes 1.7 of an owner's 4.8 s a GB of URLs. It shows that this program reads the block. That later ones do is up to the tests on stored files.

## Whole jobs

The rig: 16 nodes of one core, 4 GiB, seed 8101, on a machine that ran nothing else. Release 0.7.0 and commit 424aca2 ran in turns, and every table was read back.
Medians (ranges) of three. That commit also has the stored list of input and the lease on secrets, so these are not the form's gains alone.

| 0.7.0, then now | Commit, s | CPU s to commit | Until mirrored | In all / N | Disk / N |
|---|---|---|---|---|---|
| `urls`, 100 Mbit/s | 5.61 (5.55-5.90), **5.95** (5.89-6.71) | 73, 79 | 107, 92 | 0.293, 0.302 | 0.654, 0.515 |
| `urls`, 1 Gbit/s | 3.53 (3.25-3.62), **4.53** (4.41-4.57) | 45, 60 | 68, 68 | 0.372, 0.370 | the same |
| `captures`, 100 Mbit/s | 4.07 (4.04-4.17), 4.39 (4.17-5.07) | 51, 58 | 76, 66 | 0.175, 0.163 | 0.283, 0.173 |
| `captures`, 1 Gbit/s | 3.65 (3.60-3.85), 3.75 (3.23-5.26) | 47, 48 | 65, 53 | 0.175, 0.163 | the same |

Disk includes kept hashes. The mirror's CPU fell to about a third, but work moved to before the commit, which is the figure that counts. This step alone makes it worse.
The origin's passes, which runs in wire form would remove, and the wait for the slowest sort are untouched.

Commit 452717d was timed likewise, on URLs. The nights had seed 9202 and 100 Mbit/s; the merges are from `bench.small_merges` on 3.2 GB, and the reads from `bench.read_bench` on 1 GiB.

| | 0.7.0 | Now |
|---|---|---|
| First night, s | 5.62 (5.57-5.66) | **6.16** (5.97-6.40) |
| Appended night of 2%, s | 1.62 (1.58-1.77) | **2.11** (1.91-2.17) |
| Rewritten night, s | 2.71 (2.68-2.72) | **3.14** (2.98-3.35) |
| Merge of one line, s | 0.62 (0.60-0.70) | 0.26 (0.26-0.27) |
| MB that it reads | 1,414 | 0.6 (0.6-2.9), but 907 straight after the first night |
| Merge of 0.3%, µs of CPU a key | 58 (56-59) | 44 (43-44) |
| `cat` to a file on one core, MB/s | 667 (641-697) | **524** (451-528) |
| Median HTTP look-up, ms | 1.10 (0.96-1.61) | 1.11 (0.93-1.30) |

A night that changes over 1% of a range still scans it, and no copy has the quick form any more. That is the likely cause of the slower later nights, which were not profiled.

Before the word model was kept for heads, the two prototypes' codes were run on 200 MB dealt to 16 origins. On `urls` they sent 0.284 and 0.264 N, against its 0.233,
and were no quicker. On real URLs the Huffman words sent 0.133 N, against 0.089.

## What losing the pagers costs

These figures are from when the pagers were built, and were not measured again.

- **A copy no longer leaves out the keys that its target has** in its runs or recovery file. Among four nodes that was half of them: on thin links URLs took 0.112 N with pages, and 0.144 N as tight copies. Among eight it was 0.146 against 0.148.
  Keys that no model shrinks lose most: 0.58 of the stored bytes against 0.93, on four nodes.
- **Loaded chunks travel as the zstd frames that they are stored in.** On four nodes at 50 Mbit/s, `load --local` took 0.31 N and 10.5 s with pages, and 0.50 N and 13.5 s without.

Pages were used only while the link was the limit, so fast links lose nothing.

## What went wrong

Nodes of 64 MiB reached 66 MiB on keys of 1 MiB that differ in their last byte. A block ended after each long key, so its twin became a separator of 1 MiB. The file held that a second time,
and each writer and cursor held several copies. Now the prefix that the next key shares does not count towards ending a block.
Peaks fell from 66-69 MB to 56-58, in three runs each. The index cache was suspected, but was not the cause.

Keys that share a long prefix and then go on for as long still make long separators, and took the case `full-leader-long-keys` to 65 MiB, where 0.7.0 had 55. A heap profile showed some twenty copies of a key in an owner's two writers,
and ten in one check of a file. A writer now keeps one separator for each level, frees what a long key has swollen, and does not try the model on such a block. A check only measures separators.
One trap: assigning an empty string, or an object that has one, keeps the old string's memory.

## Single runs

One job each, on 16 nodes with 1 GiB, on a busy machine, before tails were packed on the wire.

| 0.7.0, then one form | `urls` | `cdx` | `captures` |
|---|---|---|---|
| Disk / N | 0.474, 0.329 | 0.358, 0.254 | 0.245, 0.147 |
| Mirror / N | 0.142, 0.160 | 0.123, 0.126 | 0.072, 0.072 |
| CPU s a GB to commit | 12.7, 15.4 | 11.5, 12.3 | 10.8, 11.0 |
| CPU s a GB for the mirror | 5.8, 1.6 | 4.6, 0.7 | 4.4, 0.4 |
| `cat`, s | 1.49, 0.98 | 0.85, 0.36 | 0.73, 0.40 |
| `cat`, CPU s | 1.38, 2.10 | 1.24, 1.67 | 0.89, 1.07 |
