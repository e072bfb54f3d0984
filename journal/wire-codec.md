# The codec for heads and tails

## The problem

On a 100 Mbit/s link, time is bytes. zstd level 1 leaves generated URLs at 0.37 of their input size N.
Blocks are small (2 to 256 KB) and hold mostly words that zstd has to spell out again in each block, and
random identifiers that share one Huffman table with those words.

The first text model (release 0.1.0) got that to 0.22 N, but took 38% of a node's CPU. Where the core was
the limit, replies fell back to zstd. It also did nothing for jobs under 40 MB a node.

## What was chosen

A fixed model, trained once a job and sent to all nodes: `src/text/`, behind `Codec::kSmall`. Models and the
bytes that they pack are never stored, so their format is free to change.

- Text is cut into *fields*: a word, number or identifier, and the separator after it. One symbol codes both.
  The cuts come from bit masks over 64 bytes; only identifiers, long numbers and `%20` get a closer look.
- Up to 50,000 words come from the sample, and are found by a perfect hash. Others are spelled, byte by byte.
- Numbers and hex, base32, base36 and base64 identifiers go as plain digits of their radix.
- A field can copy earlier fields of its block, named by lines back and column. Training turns this off
  where it saves under a bit on 25 bytes.
- Each symbol has a rANS table, picked by the last field and then by one trained feature: an earlier field,
  or the last line's end. Four 32-bit lanes share one stream.
- Hot loops have no branch that depends on the text, and are compiled for three levels of x86-64.
- Each byte of a model has a price, which rises until the model fits. So small models keep what pays most.
- A model is kept only if it beats zstd by 2% on a part of the sample that it has not seen. A block that
  packs badly, or much better than that part did, is also tried with zstd, and the shorter is sent.
- Blocks without a model (LCPs, counts, orders) get zstd level 3 or an order-0 rANS code, if that is 3% shorter.
- CDX lines are *folded* first (`src/format/cdx_fold.h`): one byte stands for the URL that the SURT repeats.

## Figures

`build/wire_codec FILE ORIGINS BLOCK_BYTES` deals a file's lines to origins, trains on the first and
measures on the others. Each cell is packed text and LCPs over N, then ns a byte of that text to pack and to
unpack (CPU time, best of three). Blocks are 64 KB unless named. The machine was an AMD EPYC (Zen 4) whose other
cores were busy; single runs were up to 1.7 x slower than these.

| Whole keys (`WHOLE_KEYS=1`) | zstd 1 | zstd 3 | First model | This model |
|---|---|---|---|---|
| `urls`, 125 MB an origin | 0.368, 3.6+0.9 | 0.356, 6.5+0.9 | 0.224, 6.3+3.2 | **0.221, 3.4+1.8** |
| `cdx`, 125 MB an origin | 0.270, 2.3+0.6 | 0.268, 3.3+0.7 | 0.158, 5.7+2.9 | **0.143, 2.8+1.4** |
| real URLs, 16 origins | 0.134, 3.6+0.9 | 0.127, 5.1+1.0 | 0.091, 9.9+5.5 | **0.090, 6.5+3.7** |
| real URLs, 1,000 origins, 4 KB | 0.277, 5.0+1.8 | 0.275, 6.8+1.9 | 0.222, 14.6+8.2 | **0.226, 8.5+5.0** |
| real CDX, 2 origins | 0.220, 2.2+0.6 | 0.219, 2.9+0.7 | 0.153, 6.7+3.1 | **0.146, 4.5+2.1** |
| file paths, 4 origins | 0.093, 3.2+0.8 | 0.089, 4.3+0.8 | 0.071, 13.3+5.5 | **0.066, 6.3+3.4** |

| Heads and tails | zstd 1 | zstd 3 | First model | This model |
|---|---|---|---|---|
| `urls` | 0.368, 3.7+0.9 | 0.359, 6.4+1.0 | 0.224, 6.4+3.2 | **0.222, 3.5+1.8** |
| `cdx` | 0.282, 2.4+0.7 | 0.280, 3.3+0.7 | 0.163, 5.3+2.7 | **0.143, 2.6+1.3** |
| real URLs, 16 origins | 0.141, 3.8+0.9 | 0.136, 4.8+1.0 | 0.096, 9.9+5.2 | **0.096, 6.1+3.3** |
| real URLs, 1,000 origins, 4 KB | 0.298, 5.8+2.1 | 0.296, 7.9+2.2 | 0.243, 15.6+10.4 | **0.249, 9.0+5.3** |
| real CDX | 0.238, 2.3+0.7 | 0.238, 3.0+0.7 | 0.166, 7.1+3.3 | **0.156, 4.5+2.1** |
| file paths | 0.101, 3.4+0.9 | 0.097, 4.4+0.9 | 0.074, 12.1+5.4 | **0.074, 7.4+3.4** |

Only the last column is folded. That leaves 0.73 N of `cdx` to pack instead of 0.95 N, and 0.71 N instead of
0.84 N of real CDX; folding's own time is not included. Random tails get no model.

The real URLs are 558,399 from end-of-term/eot2024, the real CDX lines are 1,814 from
iipc/webarchive-commons (both Apache-2.0), and the paths are 230,053 of a Debian machine.

AVX2 is as fast as AVX-512. Without either, `urls` take 3.8+2.9 ns and real URLs 9.0+4.1.

Training on 4 MB takes 23 to 46 ms, against 80 to 142; on 0.9 MB of real keys, 38 against 56 to 62. Models load
in 2.5 ms or less and take under 1.5 MB of memory.

**The misses.** The aim was twice the speed. Generated URLs got 1.8 times and real ones 1.5 to 1.7 times: their
fields are shorter, more are spelled, and they need copies. With a sample of only 22 KB this model packs 1.5 to
2.5% worse than the first. Training is 1.5 to 4 times as fast, and its profile is flat.

## Small models

Whole keys over N, with the model's size capped (`MODEL_BYTES`), and the first model's figure in brackets. Generated
keys had 35 MB an origin. The first model's `cdx` is not folded.

| Cap | `urls` | `cdx` | real URLs, 16 | paths |
|---|---|---|---|---|
| No model: zstd 3 | 0.372 | 0.250 | 0.127 | 0.089 |
| 4 KiB | 0.255 (0.289) | 0.155 (0.166) | 0.122 (0.144) | 0.086 (0.092) |
| 8 KiB | 0.250 (0.260) | 0.151 (0.164) | 0.110 (0.126) | 0.081 (0.087) |
| 16 KiB | 0.244 (0.246) | 0.148 (0.158) | 0.102 (0.115) | 0.073 (0.080) |
| 32 KiB | 0.239 (0.241) | 0.146 (0.155) | 0.094 (0.097) | 0.069 (0.075) |

They train in 7 to 44 ms. A job now allows a model a 64th of a node's front-coded bytes, from 2 to 32 KiB, and a
1,024th beyond that. The real URLs, shuffled over 16 nodes (45 MB), sent this much to commit, over the floor:

| A model may take | Nothing | A 128th | A 64th | A 32nd |
|---|---|---|---|---|
| Heads and tails | 1.27 | 1.20 | 1.16 | 1.16 |
| Whole keys | 1.12 | 1.07 | 1.01 | 1.01 |

## Where a CDX line's bits go

Bits a line that packing saves when the field is cut out, beside the entropy that the generator gives it.

| Field | `cdx`: entropy | `cdx`: packed | real CDX: packed |
|---|---|---|---|
| Digest | 160 | 160 | 120 (some repeat) |
| Offset | 30 | 28 | 26 |
| Length | 16 | 16 | 13 |
| Timestamp | 21 | 24 | 22 |
| File name | 10 | 15 | 17 |
| The SURT alone, with its LCP | not worked out | 190 | 73 |
| The whole line | | 447 | 301 |

So the fixed fields are within about 2% of a line of their entropy. What the first model left was the URL,
which it copied in pieces, or coded again where the SURT had gone ahead in the head. Folding takes whole `cdx`
keys from 0.153 to 0.143 N and real ones from 0.153 to 0.146, and makes copies needless on `cdx`. It was chosen over a
general context for each text, which the reader would need before it could unpack a packet, and which would
not shorten the text or help zstd.

## Tried for this model

| Option | Result |
|---|---|
| Leaving the rANS refill to the compiler | It made a branch: 2.3 ns to unpack, against 1.8. Hence `computed`. |
| One loop to look words up, against three short ones | 3.9 ns to pack, against 3.5. |
| Eight lanes; huge pages; `-O3`; fetching words ahead while unpacking | No faster. |
| Prefetching while counting words, and counting all features in one loop | Training under 10% faster. Not kept. |
| No feature for the last line's end | 4% faster on `urls`, 2% or less on real keys, which then take up to 0.9% more. Not kept. |
| No copies | Real URLs 5% more, paths 5%, folded real CDX 18%. |
| A class of its own for each very common word | `urls` 1% less, paths 4%. Kept. |
| Tables of 2^9 slots against 2^10 | 0.2% more at most. Kept, for the cache. |
| Trees from 4 MB of the sample, against 1 MB | `urls` 0.5% less, unfolded `cdx` 2%. Not worth the wait. |
| LCPs rounded down to the start of a word | Real keys 2 to 4% less, `urls` up to 2% more. The owner would have to find the true LCPs again. Not kept. |
| LCPs counted from the last key's end | Paths 1% less, all others 1 to 2% more. |
| Trying zstd on every block a quarter worse than the sample | A third of the time to pack paths, for nothing; 0.25% saved on `cdx`. Now only above 0.4 too. |
| Growth of tied heads in the tails' sample | A `cdx` job sent 1.7% less, and 10% less for sorting; nothing on URLs. Kept for long tails. |

## Tried for the first model

LZ4 left `urls` at 0.525 N. zstd 9 with a trained dictionary reached 0.322 N at 31 ns a byte.

| Option | Result |
|---|---|
| One rANS stream, a tree of any depth up to four, copies that feed the context ("Code keys as words, identifiers and copies in one stream", 18aca47) | 1% fewer bytes (`urls` 0.230), but 14.0+7.6 ns: each symbol waits for the cache misses of the last. |
| Four lanes, fixed depth, passes without branches | Chosen. Blocks under 2,048 symbols keep one lane, as a lane costs about five bytes. |
| Looking words up inside the cutting loop | A wrong guess: 12.3 ns to pack, against 8.2 with short loops over 128 fields. |
| Tree depth 0, 1, 2, 4 (first form, `urls` at 20 MB an origin) | 0.278, 0.254, 0.245, 0.243. |
| No copies (first form) | `urls` unchanged, real URLs 5% more, `cdx` 25% more. |
| A third match table, on four fields | 0.2% at most. |
| Words seen only once in the lexicon | 22% more on `urls`: training then never sees a spelled word. |
| Tables of 2^13 slots against 2^11 | No fewer bytes. |
| Reciprocals for rANS's division; hashing outside the cutting loop; AVX2 and BMI2 | No faster. |
| zstd 3 alone on small numbers | 31% over the entropy on four even values, 100% on lopsided counts. Hence the order-0 code. |

The thresholds were swept on generated and real keys together, and most moved the result by under 1%.
Not built: a byte-wise order-3 model and a BPE vocabulary. The first codes five times as many symbols, and
the second needs a longest-match search where a field needs one look-up. Those are estimates.

## What the caller can do for it

Measured with the first model, with heads cut 4 bytes past the local distinguishing prefix.

| | `urls` | `cdx` | real URLs, 16 | real CDX | paths |
|---|---|---|---|---|---|
| Cut there | 0.232 | 0.166 | 0.103 | 0.170 | 0.086 |
| Heads end after a whole word and its separator | 0.222 | 0.164 | 0.095 | 0.166 | 0.073 |
| Keys not cut at all: about the most that giving a tail its head as context could gain | 0.223 | 0.158 | 0.091 | 0.153 | 0.071 |
| Samples of at most 1.5 MB | 0.239 | 0.172 | | | |
| Samples of at most 8 MB | 0.229 | 0.164 | | | |

Whole words move bytes from tails to heads, which count as sorting: 21% more on `urls`, and six times as
many on `tails` unless the extension is capped. A sample should be stretches of consecutive keys, or
the model cannot learn how lines copy from each other.
