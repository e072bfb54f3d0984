# The text model in vector lanes

## The problem

A first night packs each key twice and unpacks it twice. On `urls` that was two thirds of the exchange's CPU, and `cat` was slower than in 0.7.0. The profile was flat:
every loop took one field or letter at a time, with a branch for each kind of field. Codes without contexts are quicker, but send an eighth to a fifth more bytes
([tails-on-the-wire.md](tails-on-the-wire.md)). So the statistics stayed, and the format changed to suit vectors. This is text model version 6.

Figures are from one core of a Xeon with AVX-512 (Emerald Rapids, 3 GHz), whose other threads were busy. They are for the text of sorted keys after their LCPs, in pieces of 4 KB, with a model of
at most 64 KB. Each time is the best of 10 to 30, and repeats within 3%. `eot` is real URLs, `paths` real file names and `nb` real CDX lines. Of CDX lines only the heads count.

| Before, now | Bits a key | Pack, ns a key | Unpack |
|---|---|---|---|
| `urls` | 185.2, 182.9 | 191, **114** | 100, **56** |
| `eot` | 38.0, 36.3 | 119, **47** | 55, **18** |
| `eot`, one key in 16 | 57.9, 57.6 | 165, 72 | 82, 29 |
| `paths` | 25.0, 23.5 | 91, 42 | 46, 15 |
| `cdx` | 212.6, 210.5 | 272, 136 | 122, 69 |
| `nb` | 80.3, 78.7 | 211, 76 | 90, 40 |
| `urls`, with AVX2 only | | 198, 153 | 98, 74 |
| `urls`, without AVX2 | | 231, **306** | 110, **167** |

**The price** is the last row: SSE2 has no shifts by lane. AMD cores, ARM cores and Intel cores whose microcode slows gathers were not measured.
In `build/block_bench`, a seek in a block of `urls` fell from 8.2 to 4.6 µs, and of `eot` from 13.6 to 5.7.

## What changed in the format

These came together, as none works without the others.

| Before | Now | Why |
|---|---|---|
| Fields, spelling and LCPs each had one or four lanes | All streams share 32 lanes, with their automata in one table | A block has only 1,100 letters, and a gather waits 26 to 50 cycles |
| A letter that its state lacked came from a second stream of bits | It takes another step, in a state that has it | The loop has no branch. Lanes end at different times, which with their rounding costs 16% more steps on `urls` and 31% on `eot` |
| A prefix code before each word's index gave its class | The class is part of the letter, and there are fewer classes | The places of 16 indexes follow from one running sum |
| Each number or identifier was coded where it stood | The characters of an alphabet are coded together | One loop for each alphabet, in place of a mispredicted branch for each run |
| A copy named lines back, a column and a count, by context trees | It names symbols back and a count, and may copy a copy | All places are known before any text is written. It also saves most of the bytes that `eot` and `paths` gain |
| Separators had numbers | A letter stands for a class and up to four bytes | One look-up fewer, and no odd fields |

## Each later change by itself

| Change | Result | Kept |
|---|---|---|
| A lane reads 9 bits ahead, and its last 18 bits carry plain bits | The running sum leaves the chain of gathers: unpacking `urls` takes 55 ns, not 62, for 0.2% fewer bytes | Yes |
| Training starts again in the first state every 48 letters, as lanes do | 0.3 to 1.2% fewer bytes than every 1,000 | Yes |
| Timestamps are cut by bit masks | Heads of `cdx` pack in 135 ns, not 166 | Yes |
| Fields are listed with VBMI2 | 4 ns less to pack | Yes |
| A model is kept if it is within 2% of zstd, where it had to be 2% better | `tails` and `stems` get one. They take 1% fewer bytes, and `cat` little over half the CPU | Yes |
| Digits move 64 at a time | `stems` packs a quarter quicker | Yes |
| Tables for packing are made on first use | A reader's model takes about half the memory | Yes |
| Slots are not spread, so a writer needs no table of values (141af1d8) | 6% less time to pack, for 0.4 to 0.6% more bytes | No |
| 64 lanes (5124781a) | Pieces of 64 KB pack 9% quicker. Those of 4 KB are 6% slower on `urls`, and with AVX2 both are slower | No |
| Word classes half as wide, or half as wide again | Within 0.2% on generated keys, and up to 1% more bytes on `eot` | No |
| One gather to a loop; aligned lists; gathers that cross no cache line; a small table of word sizes | 2% at most. The guess that latency or split loads were the limit was wrong | No |
| XXH3 of a key on vectors, without branches | 23 ns, against the library's 16. The key has just been stored, which probably stalls the wide loads | No |
| `cat`'s loop inlined and compiled for AVX-512 | Nothing | No |

The chain code, which busy nodes used in the model's place for a third more bytes, is deleted.

## What went wrong

Cutting timestamps by masks let a number of over 64 digits leave a body longer than the format allows. Unpacking refused it, so a job would have failed rather than stored it.
The seeded tests found it, and one of them now tries long bodies of each kind at every offset.

## The roofline

A key of `urls` has 10.3 fields and 7.9 spelled letters. Packing takes 8 gathers of 16 for it, and unpacking 3.3. Here a gather takes 2.8 ns from the first cache and 7.6 from the second,
where the tables of 0.5 MB lie. By estimate the other work is 250 and 130 vector operations, on two ports. That makes about 80 ns to pack and 40 to unpack, so both are within
1.5 times what this design allows. No loop has over a sixth of packing.

## Reading

CPU seconds a GB of `cat` on one core, to `/dev/null`, from 4 nodes. Tables have 200 MB, and `eot` 45. Medians (ranges) of nine, in turns.

| | 0.7.0 | Now |
|---|---|---|
| `urls` | 1.36 (1.32-1.43) | 1.29 (1.21-1.36) |
| `prefixsort gen urls` | 1.21 (1.13-1.33) | 1.21 (1.14-1.34) |
| `cdx` | 1.09 (0.98-1.31) | 0.91 (0.83-1.11) |
| `captures` | 0.79 (0.77-1.01) | 0.75 (0.71-0.83) |
| `tails` | 1.85 (1.78-2.03) | 1.02 (0.95-1.14) |
| `stems` | 1.55 (1.37-1.93) | 0.83 (0.60-0.96) |
| `skew` | 0.72 (0.68-0.80) | 0.69 (0.65-0.82) |
| `deep` | 0.15 (0.10-0.16) | 0.14 (0.10-0.15) |
| `eot` | 0.95 (0.89-1.03) | **1.25** (1.21-1.53) |
| `eot` under six prefixes, 270 MB, at a quieter time | 0.54 (0.53-0.55) | **0.60** (0.58-0.62) |

**Real URLs are still slower.** They have only 19 bytes after the LCP, which Huffman codes unpacked quickly, and a short read also pays for loading the model.

## What to try next

- Code a key's first new byte against that of the key before it. By estimate that saves 1% on `urls`, and more on numbered pages.
- Vectors for base 36, which lower-cased identifiers in SURTs use.
