# Passes over the keys, with cold caches and fresh pages

## The problem

On one-core machines a first night is bound by CPU, at over twice the [roofline](roofline.md). Two causes do not show when a pass is timed alone.

- **Fresh pages.** The host of a virtual machine takes free pages back. Touching huge pages took 3.1 ns a byte the first time, and 0.03 just after
  they had been freed. On real machines that was half or more of the local sort, and 1.1 of the exchange's 24 busy seconds a GB.
- **Cold tables.** Unpacking URLs with the text model takes 1.4 ns a byte alone, and 6.4 if 48 MB are touched between blocks. A node is in
  between: other work runs between any two packets.

## End to end

16 one-core nodes at 100 Mbit/s, 4 GB, until mirrored, on a quiet machine without AVX-512. Medians (ranges) of three runs in turns, with and without
just these changes. The machine had too much memory for the two changes to the page cache to act.

| Before, then after | CPU s | Commit, s | Mirror / N | Disk / N |
|---|---|---|---|---|
| `urls` (the yardstick's) | 158 (157-159), **153** (145-156) | 7.98, 7.94 | 0.2111, 0.2105 | 0.652, 0.641 |
| `cdx` (the yardstick's) | 112 (112-114), **106** (102-107) | 5.55, 5.40 | 0.1450, **0.1408** | 0.437, 0.429 |
| `captures` | 96 (91-101), **88** (88-93) | 4.63, 4.53 | 0.0799, **0.0745** | 0.260, 0.253 |

CPU fell by 3 to 8%, so the aim of half is still **missed**. Times to commit are within the noise. At 8 GB with no cap, in single runs, the mirror sent
0.2065 N of `urls` and 0.1397 N of `cdx`.

## What each change gains

Times are ns a byte of input. The variants shared one core of a loaded machine with AVX-512, and each block counts with its best time.
*In a job* means samples of `perf` on the rig, where half of the nodes had the change.

| Change | Gain |
|---|---|
| Input leaves the page cache as it is read, once it is a tenth of memory and not a third | Real machines, 1 GB: the slowest sort took 3.8 to 6.2 s, against 4 to 9.7. Where pages are warm, dropping them costs up to 0.3 s a GB. A second job reads the files from disk |
| So do synced segments and copies, once a node's files are a tenth of memory | Not timed. At most the 1.1 s above, which moves to the mirror, where cores idle |
| **Tables are fetched in order before each packet** | In a job: the model unpacks 24% faster; the chain code 24%, and packs 17% faster. Warm, unpacking is 3 to 6% slower |
| Readers of spill buffers fetch ahead | In a job: a quarter of `memcpy`, which is 0.6% of all |
| **CDX blocks: repeats are sought only where a field ends** | Writing `captures` 1.47 to 1.15, `cdx` 1.48 to 1.30; reading 0.50 to 0.42 and 0.45. Sizes within 1%, and 3% more on real CDX lines |
| **ASCII blocks: Huffman codes from a sample, joined with vectors** | Writing `urls` 0.96 to 0.54, or 0.80 with AVX2. 2.5% smaller, as the numbers get their own table |
| A tight block's first key is packed | Tight `cdx` 0.147 to 0.143 N, `captures` 0.104 to 0.098, `urls` 0.3% less |
| Phrases by hash, a short cut for long numbers, whole AVX-512 vectors | Together 3% of packing CDXJ |
| Those, with hosts folded without calls and no slow search in streams of lengths | 2 to 5% of writing a tight block |

Both new writers give zstd frames, so nothing new has to read them.

**A bug on the way.** Given its repeats and under 18 bytes of room, zstd 1.5.4 writes outside the room. A test of every size up to 700 bytes found it.

## Tried, and not kept

None of these was committed.

| Option | Result |
|---|---|
| Looking words up with vector arithmetic | No faster with AVX-512, and 6% slower with AVX2 |
| Sixteen lanes with gathers | Not built. A gather takes 0.36 ns an element, and plain loads 0.30 |
| A model of 32 KB, to fit the cache | 4 to 20% slower, since more words are spelled |
| A sample of 8 MB, not 5 | 0.6 to 1% fewer bytes, for more memory and a longer wait |
| No copies on `captures` | 13% less time, for 5.6% more bytes |
| Fetching the lexicon before packing; fetching ahead while writing spill buffers | In a job, no gain |
| Huge pages for the heap | In a job, `malloc` 30% and `memcpy` 17% less, but clearing the pages cost four times what that saved |
| Repeats at fields' ends for real URLs | 10% more bytes |
| That search in four lanes without branches | A further 10% of the time, for 5 to 10% more bytes |
| Eight Huffman codes a step, not four | Within 5% either way |

## What is left

The profile is flat. `malloc` is 3 to 4% of it, in 3.4 million calls a GB, and no caller makes over a twentieth. Reading slices of 200 KB from six runs takes
0.9 ns, and about half of that is the merge. Sorted input is sorted no faster than shuffled input, and gzip doubles the sort's time.
