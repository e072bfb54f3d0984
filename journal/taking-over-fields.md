# Taking over fields

## The problem

A first night of URLs was slower than in 0.7.0. On a Zen 3 core, which has only AVX2, an owner took 6.5 s a GB of `urls`, and packing at the origin about 1.8.
The aim was 0.45 of the sum. **An owner now takes 0.88 to 0.95 of what it did on an Intel core, so the aim is missed.** No stored format changed.

## The rivals

On Zen 3, for the text of sorted keys in pieces of 4 KB. `urls` has medians of three, and `eot`, real URLs, one run.

| `urls`, `eot` | Bits a key | Pack, ns a key | Unpack | Kept |
|---|---|---|---|---|
| [32 vector lanes](vector-model.md) | 183.3, 37.1 | 180, 82 | 98, 37 | |
| The same with loads in place of AVX2's gathers | the same | 173, 77 | 89, 33 | Yes |
| At most 48 states, so that tables fit the cache; one run | 183.5, 37.7 | 180, 76 | 98, 34 | No |
| Huffman codes in four scalar lanes (7c99e732; only `src/text` builds there) | 185.9, 38.1 | 153, 64 | 98, 36 | No |

With AVX-512 the scalar lanes unpacked `urls` in 70 ns against 50. That gathers or the small cache made AMD cores slow was a wrong guess: they explain a tenth.

A prototype with 4,096 symbols whose tokens are copied took 2.8 s a GB at the owner, on that core, in one run. But it took 2.5 to cut and code at the origin, and sent 0.283 N for 0.236.

## What was built

Unpacking a slice also lists each field's letter, index and start, in 6 bytes. The merge copies those that the longer LCP leaves. The packer looks up only the cut ones, all of a block together.
The proof is as before: each block is unpacked whole. Blocks are still parsed if the model has copies, phrases or tails, if a merge has over 100 inputs, or if memory is short. So real URLs gain nothing from it.

`build/exchange_cpu FILE 16 10 DIR whole` on 200 MB: an owner's writing, in s a GB. Both builds shared one Intel core. Best of three.

| Before, now | AVX-512 | AVX2 |
|---|---|---|
| `urls` | 3.75, 3.41 | 5.05, 4.42 |
| `prefixsort gen urls` | 3.35, 3.17 | 4.13, 3.89 |

The first column is the gain of taking over alone. The second also has loads for gathers, and cheaper lists of places. Stored bytes are the same to three digits.
Parsing fell from 18% of the profile to 4%, but the merge's loop rose from 12% to 19%, and building text from 17% to 25%.

## What stands in the way

Of an owner's time now, with AVX2:

| Build text, twice | Merge | Read lanes, twice | Write lanes and plain bits | Cut fields | Checksums | Rows, copies, kernel |
|---|---|---|---|---|---|---|
| 25% | 19% | 12% | 13% | 4% | 5% | 22% |

An owner that copied bits and unpacked once would still take about 0.6 of this.

## What to try next

- Huffman codes send only 0.8 to 1.4% more than tANS, and 1.8 to 3.2% more if the last letter alone is the context. Bits of such a code can be copied. It needs a decoder on vectors.
- A model twice as large, from four times the sample, spells 2.0 letters a key of `urls` in place of 5.1.
- Without copies, real URLs take 10 to 12% more bytes, so a new code must keep them.
