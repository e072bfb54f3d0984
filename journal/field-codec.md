# A codec for blocks of CDX lines

## The problem

Writing the segment was the largest pass on CDX lines: 2.2 of 7.5 s a GB. In a profile of the rig, our search for repeats took 0.7 s of that. zstd took 1.3 s to copy,
count and code the repeats and literals that it was handed. No search could win that back.

## What was chosen

A block method of our own, [fields](../src/format/field_codec.cpp). It costs a decoder of 45 lines for ever, and file versions 3 and 4, which only files with such a block get.

- Repeats are sought only where a field starts, about ten times a line. The places come from bit masks and are listed first, so one look-up need not wait for the last.
- A copy names its source by counting copies back, and its lengths are stored XOR that copy's. A field like that of the line before is three zeros, so plain Huffman codes suffice.
- The URL's path is found from its end, against the end of the SURT.
- Literals with a small letter go to one stream, and digits and digests to another.

## The options

Times are over 0.5.0's, with both builds at once on one core. Writing includes reading a run and writing to memory, which are about a quarter of 0.5.0's time.
The keys are 125 MB of the second generator's `cdx`, as much of `gen cdx` and `gen captures`, and 1,814 real lines, which are only five blocks.

| | Commit | `cdx`: size / N, write, read | `gen cdx` | `captures` | Real |
|---|---|---|---|---|---|
| 0.5.0: our search, zstd's format | e5b364f | 0.298 | 0.277 | 0.176 | 0.238 |
| One stream of literals, lengths as they are (timed in turns, not at once) | None | 0.307, 0.58, 0.82 | 0.287, 0.61, 0.79 | 0.209, 0.73, 0.95 | 0.251, 0.87, 0.89 |
| Two streams, XOR, and zstd for a stream that still repeats itself (its side also paid for `perf`) | 427a023 | 0.270, 0.75, 1.00 | 0.244, 0.76, 0.98 | 0.167, 0.98, 1.10 | 0.218, 1.11, 1.14 |
| **The same with Huffman codes alone** | 75e6e18 | **0.270, 0.61, 0.91** | **0.246, 0.65, 0.83** | **0.173, 0.72, 1.00** | **0.231, 0.82, 1.00** |
| And a search at the start of each JSON value | None | 0.270, 0.63, 0.88 | 0.243, 0.62, 0.83 | 0.171, 0.78, 0.99 | 0.231, 0.82, 1.02 |

The first form was the fastest, but `cat` would have sent up to 18% more. The chosen one is smaller than zstd's on all four.

**It is for sorted blocks.** Unsorted `captures` repeat each host and type, and there it leaves up to two fifths more than zstd. A block that it does not shrink by a third goes to zstd.

**A mistake on the way.** The quick ASCII frame was first allowed for every stream from 2 KiB on. Its longer header added 0.15% to the wire's bytes among 400 origins.

A segment that an earlier release wrote is still read as it is. If it is copied in [repacked pages](mirror-transfer.md), its target cannot make the old blocks again, and takes the stored bytes.
