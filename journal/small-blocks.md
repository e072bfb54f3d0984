# Small blocks

## The problem

Release 0.7.0 stored a range twice: in a quick form, and in a *tight* form of half the size. Both had blocks of 64 KB.
One form was to serve for both copies, at 1.1 times the tight bytes at most, and a look-up could spend about 20 µs on its block.
A quick block took 30 to 120 µs to decode, and a tight one two to three times that.

Figures are from `bench/block_bench`, on one core of a busy AMD EPYC with AVX-512, with a model of at most 64 KB. Times are the best of
several, and still vary by a fifth. N is the input's size. `eot` is 45 MB of real URLs, `nb` 0.5 MB of real CDX lines, and `paths` 40 MB of
real file names. The rest are generated. Models learn from the file that they pack, which flatters the small files in both releases. No index is counted.

## The size of a block

Sizes count the text that LCPs leave. A *cold* seek comes after 4 MB of other data has gone through the core's caches.

| KB | `urls`: bytes / N | Pack, scan: ns a byte | Seek, cold: µs | `eot`: bytes / N | Pack, scan | Seek, cold |
|---|---|---|---|---|---|---|
| 1 | 0.239 | 3.8, 1.7 | 4, 12 | 0.0495 | 1.9, 0.8 | 5, 15 |
| 2 | 0.233 | 2.6, 1.3 | 5, 12 | 0.0468 | 1.3, 0.7 | 11, 21 |
| **4** | 0.228 | 2.2, 1.1 | 7, 13 | 0.0446 | 1.3, 0.6 | 12, 22 |
| 8 | 0.225 | 2.0, 1.0 | 13, 22 | 0.0432 | 1.1, 0.6 | 29, 48 |
| 64 | 0.222 | 1.7, 0.9 | 85, 99 | 0.0422 | 1.3, 0.7 | 210, 211 |

4 KB is the largest that meets the time. An entry counts as four bytes more, since short suffixes make many entries.

| At 4 KB | Bytes / N | 0.7.0: tight, quick | Pack, scan | 0.7.0: quick, then tightening; scan of each | Seek, cold |
|---|---|---|---|---|---|
| `urls` | 0.228 | 0.224, 0.445 | 2.2, 1.1 | 0.6 + 2.3; 0.5, 1.1 | 7, 13 |
| `eot` | 0.0446 | 0.0413, 0.0753 | 1.3, 0.6 | 0.6 + 2.0; 0.3, 1.1 | 12, 22 |
| `paths` | 0.0302 | 0.0289, 0.0466 | 1.1, 0.6 | 0.5 + 1.2; 0.2, 0.7 | 15, 26 |
| `cdx` | 0.144 | 0.144, 0.267 | 1.4, 0.6 | 0.9 + 2.6; 0.5, 1.3 | 8, 14 |
| `captures` | 0.064 | 0.073, 0.172 | 1.7, 0.7 | 0.7 + 2.2; 0.4, 1.0 | 12, 19 |
| `nb` | 0.124 | 0.134, 0.230 | 1.7, 0.8 | 0.9 + 4.3; 0.5, 1.5 | 7, 13 |
| `deep` | 0.0036 | 0.0047, 0.0092 | 0.03, 0.01 | 0.03 + 0.05; 0.01, 0.02 | 12, 15 |
| `tails`, no model | 0.706 | 0.704 | 0.7, 0.9 | 0.7; 0.9 | 23, 24 |
| `stems`, no model | 0.673 | 0.689 | 0.6, 0.8 | 0.6; 0.7 | 25, 26 |

**The price.** URLs take two to four times as long to pack as in the quick form, and twice as long to scan.

## The roofline

The word model's time goes with *fields* (a word or number, and the punctuation after it), not with bytes. A block of `urls` has 59 keys,
600 fields and 460 spelled letters. So it takes 1,120 steps of the automata, and 600 look-ups of a word. Tables of 0.8 MB lie in the second level of the cache.
At an assumed 4 ns a step in four lanes, 2 ns a field, and 5 ns for a mispredicted branch on a third of the fields, a block needs 3.3 µs, or 0.55 ns a byte.
Large blocks reach 0.9 and small ones 1.1. So small blocks are within a quarter of what this model does at any size, and the rest needs another model.
In a profile, building text from symbols is half of a scan and the automata two fifths. Listing the rows and the checksum are under a tenth.

## Each change by itself

| Change | Result | Kept |
|---|---|---|
| LCPs and counts through an automaton of the model, as steps from the last LCP | In blocks of 100 keys, 4.2 bits a key on `urls` and 3.6 on `eot`. With tables of their own in blocks of 4,000, they took 4.4 and 3.5 | Yes |
| The LCP itself; the bytes dropped from the last key; a place in the trie | 4.4, 7.3 and 4.5 bits on `urls`; 4.4, 4.6 and 3.8 on `eot`. The second wins on `captures`, 3.8 to 5.6, which is under 1% of a line | No |
| Training on pieces of 4 KB, not 32 | `eot` 2.9% fewer bytes, `paths` 1.9%, `urls` none. Blocks of 64 KB get up to 3% more | Yes |
| A sample of stretches of 256 keys, not 64 | `eot` 1.5% fewer | Yes |
| A model of up to 256 KB, not 64 | 4 to 8% fewer, for 0.5 MB more memory | The caller's choice |
| Four lanes from 256 symbols, not 512 (text model 6) | Scans a tenth quicker, for 0.2 to 0.6% more bytes | Yes |
| From 96 symbols | No quicker, and up to 0.6% more again | No |
| LCPs moved back to the start of their word | Real keys 0.5 to 3% fewer, `urls` and `captures` none. Readers would have to find the true LCPs | No |
| A workspace for each thread, in place of shared ones behind a lock | 16 threads scan at 1.58 ns a byte, against 1.57. The lock was a wrong guess | No |
| A second form of packed text, with a shorter header | Not built. It would save about 10 of a block's 34 bytes of framing, or 1% | No |

**The first key** is coded against a *base* that the reader has anyway: the key before, or the index's separator. Both hold just the
bytes that its LCP covers. That is the gain on `deep`.

**A block ends where the separator is short.** Ending at a fixed size, a block of `stems` would end just after each new stem of 4 KB,
and the index would hold every stem again. So each new byte of the separator lets the block grow by 16.

**Falling back.** zstd sets up tables for each block: `tails` took 2.0 ns a byte to pack at 4 KB, 1.1 at 16 and 0.7 at 24. So blocks without a model have 24 KB.
The model is compared with zstd whenever it does worse than zstd last did. At first one loss rested the model for four such blocks, which cost 3.6% on `eot`,
where odd hosts come and go. Now the rest grows with the losses in a row.

## Tails that pack badly

At first a tail code had no fallback, and [a check](checking-the-new-form.md) found lines that took nine times their former disk.
Now something *packs badly* if it takes more than 64 bytes plus two thirds of the text that LCPs leave. Each tail is held to that, once its column averages over 64 bytes a tail.
After a bad one, the rest of a packet is text. A block is read back, and if it is bad as a whole, it holds all its lines as text under the general codec.
Blocks could already mark a key that has no tail, so their layout is the same.

| KB in `tests/test_unfit_model.py` | Replication: before, now | Mirror: before, now |
|---|---|---|
| One head, 2 KB in common, then a number | 3,157, **584** | 14,446, **800** |
| Random bytes | 23,208, **18,813** | 23,524, **19,041** |

On `nb` and on 100,000 lines each of `cdx` and `captures`, stored and wire bytes are the same to all printed digits. The machine was too busy to show a change in time.

Two other ways were not built. A contest with zstd, as for heads, would unpack tails that fit well. Judging by a block's first line would let one odd line spoil the block.

**What the rule misses.** Unfit tails that pack to under 64 bytes, or a little more, and tails that the code halves but zstd would shrink far more.

## Taking over in a merge

An owner unpacks keys that an origin has parsed, and then parses them again. Commit 632dad4 keeps each key's fields beside its text, looks up only
the field that the longer LCP cuts, and hands the rest to the coder. `bench/field_take_over` in that commit gives, for 16 origins:

| ns a byte | `urls` | `eot` | `paths` |
|---|---|---|---|
| Parse again; with AVX2 only | 1.73; 1.98 | 1.03; 1.04 | 0.97; 0.96 |
| Take over; with AVX2 only | 1.57; 1.65 | 1.11; 1.05 | 1.21; 1.11 |

Parsing is two fifths of packing, but it runs on vectors, and moving 12 bytes for each field costs nearly as much. Real keys also carry many fields that the
longer LCP then covers. The figures leave out the decoder's work to list the fields, and the merge's buffers would be nearly three times as large. **Not kept.**

Packed tails are whole bytes that depend only on their own key, so those are taken over.
