# The codec for heads and tails

## The problem

On a 100 Mbit/s link, time is bytes. zstd level 1 leaves generated URLs at 0.37 of their input size N.
Blocks are small (2 to 256 KB) and hold mostly words that zstd has to spell out again in each block, and
random identifiers that share one Huffman table with those words. The budget was 12 ns a byte to pack
and unpack, since a node does both for about 35 MB/s of this text on one core.

## What was chosen

A fixed model, trained once a job and sent to all nodes: `src/text/`, behind `Codec::kSmall`.

- Text is cut into *fields*: a word, number or identifier, and the separator after it. One symbol codes both.
- Up to 50,000 words come from the sample. Others are spelled, byte by byte.
- Numbers and hex, base32, base36 and base64 identifiers go as plain digits of their radix.
- A field can copy earlier fields of its block, named by lines back and column.
- Each symbol has a rANS table, picked by a trained decision tree of depth two over the last three
  fields, the column and the last line's end.
- A model is kept only if it beats zstd by 2% on a part of the sample that it has not seen. A block that
  packs much worse or much better than that part did is also tried with zstd, and the shorter is sent.
- Blocks without a model (LCPs, counts, orders) get zstd level 3 or an order-0 rANS code, if that is 3% shorter.

## Figures

`build/wire_codec FILE ORIGINS BLOCK_BYTES` deals a file's lines to origins, trains on the first and
measures on the others. Heads run 4 bytes past the local distinguishing prefix. Each cell is packed heads,
tails and LCPs over N, then ns a byte of that text to pack and to unpack (CPU time, best of three).
The machine was an AMD EPYC (Zen 4, 3 GHz) with every core busy; times moved by up to 1.7 x between runs.

| Keys, block | LZ4 | zstd 1 | zstd 3 | zstd 9 | zstd 3, dictionary | zstd 9, dictionary | Model |
|---|---|---|---|---|---|---|---|
| `urls`, 125 MB an origin, 64 KB | 0.525, 2.5+0.4 | 0.372, 4.3+1.0 | 0.362, 7.7+1.1 | 0.352, 22.5+1.2 | 0.343, 10.2+1.6 | 0.322, 31.4+1.7 | **0.232, 7.8+4.0** |
| `urls`, 10 MB an origin, 8 KB | 0.616, 2.3+0.4 | 0.426, 6.0+1.9 | 0.427, 10.2+2.8 | 0.420, 27.7+1.9 | 0.386, 9.7+2.0 | 0.358, 32.5+2.0 | **0.252, 8.6+6.2** |
| `cdx`, 125 MB an origin, 64 KB | 0.398, 1.4+0.3 | 0.281, 3.8+1.1 | 0.279, 4.0+0.8 | 0.268, 14.7+0.8 | 0.270, 6.9+1.0 | 0.250, 21.1+0.9 | **0.166, 6.2+3.3** |
| `cdx`, 10 MB an origin, 8 KB | 0.453, 1.3+0.3 | 0.321, 3.3+1.3 | 0.319, 4.5+1.4 | 0.314, 20.7+1.4 | 0.289, 5.6+1.2 | 0.272, 31.2+1.1 | **0.173, 6.8+5.2** |
| `tails`, 30 MB an origin, 64 KB | 0.925, 0.4+0.2 | 0.697, 2.2+1.5 | 0.697, 1.6+1.1 | 0.697, 6.6+1.0 | 0.697, 3.3+1.0 | 0.697, 13.3+1.0 | **0.695, 2.4+1.4** |
| `stems`, 30 MB an origin, 64 KB | 0.964, 0.4+0.2 | 0.726, 2.1+1.4 | 0.726, 2.2+1.4 | 0.726, 8.1+1.4 | 0.725, 3.1+1.0 | 0.725, 9.1+0.9 | **0.726, 1.8+0.9** |
| real URLs, 16 origins, 64 KB | 0.208, 3.1+0.6 | 0.145, 5.8+1.6 | 0.139, 8.0+1.7 | 0.132, 26.0+1.4 | 0.130, 8.9+1.8 | 0.118, 57.6+2.5 | **0.103, 17.8+9.9** |
| real URLs, 1,000 origins, 4 KB | 0.419, 3.0+0.5 | 0.297, 10.1+3.7 | 0.296, 12.9+3.8 | 0.291, 29.4+3.1 | 0.296, 11.6+3.4 | 0.291, 38.4+3.6 | **0.250, 24.4+15.3** |
| real CDX, 2 origins, 64 KB | 0.340, 1.3+0.3 | 0.238, 3.4+1.0 | 0.236, 4.9+1.1 | 0.223, 18.5+1.1 | 0.226, 7.9+1.4 | 0.211, 25.5+1.6 | **0.170, 10.6+5.4** |
| file paths, 4 origins, 64 KB | 0.159, 3.0+0.6 | 0.108, 6.0+1.7 | 0.104, 8.2+1.8 | 0.099, 31.2+1.9 | 0.101, 13.2+2.6 | 0.092, 42.0+1.8 | **0.086, 15.3+7.1** |

The real URLs are 558,399 from end-of-term/eot2024, the real CDX lines are 1,814 from
iipc/webarchive-commons (both Apache-2.0), and the paths are 228,302 of a Debian machine. `stems`, and the
tails of `tails`, get no model. At 1,000 origins the real URLs give a sample of only 22 KB, too small
for a zstd dictionary to help.

Training on 4 MB took 100 to 170 ms; small samples cost up to 200 ms a MB. Models were 1 to 113 KB stored,
loaded in 2 ms or less, and took under 2 MB of memory.

**The miss.** The budget holds on generated keys in large blocks. Real keys took 16 to 28 ns a byte, and
40 with the 22 KB sample: their fields are shorter and more of them are spelled. Front coding leaves only
0.28 to 0.53 N of real URLs and paths to pack, which offsets part of that.

## Tried on the way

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

| | `urls` | `cdx` | real URLs, 16 | real CDX | paths |
|---|---|---|---|---|---|
| As above | 0.232 | 0.166 | 0.103 | 0.170 | 0.086 |
| Heads end after a whole word and its separator (`WHOLE_WORDS=1`) | 0.222 | 0.164 | 0.095 | 0.166 | 0.073 |
| Keys not cut at all: about the most that giving a tail its head as context could gain | 0.223 | 0.158 | 0.091 | 0.153 | 0.071 |
| Samples of at most 1.5 MB | 0.239 | 0.172 | | | |
| Samples of at most 8 MB | 0.229 | 0.164 | | | |

Whole words move bytes from tails to heads, which count as sorting: 21% more on `urls`, and six times as
many on `tails` unless the extension is capped. A sample should be stretches of consecutive keys, or
the model cannot learn how lines copy from each other.
