# Tails on the wire, and what one form costs before commit

## The problem

With [small blocks](small-blocks.md), an owner packs each key with the job's model, and decodes each block again to prove it. Release 0.7.0 wrote a quick form
before commit, and packed tightly later. CDX lines also needed two models: one for folded lines on the wire, and one for files.

Figures are from `bench/exchange_cpu`, with 16 origins and 200 MB, on a busy machine. Rivals ran side by side or in turns, and times vary by a fifth or more.

## The options for the wire

| Option | Verdict |
|---|---|
| Whole slices travel as blocks | Not built. Packets must stay for heads, tails and fingerprints. Blocks lack the chain code, which saves 1.5 s a GB of URLs when cores are full. And taking over the fields of URLs [does not pay](small-blocks.md#taking-over-in-a-merge) |
| **A packet has a column of packed tails, in place of folding** | Chosen. It serves whole slices, tails and later nights, and a job has one model |

| Bytes / N | 0.7.0: wire + recovery file | Now |
|---|---|---|
| `captures`, whole | 0.107 + 0.017 | 0.094 + 0.008 |
| `captures`, heads and tails | 0.104 + 0.017 | 0.107 + 0.008 |
| `cdx`, heads and tails | 0.149 + 0.019 | 0.150 + 0.012 |
| `urls`, whole | 0.238 + 0.038 | 0.238 + 0.023 |
| `urls`, heads and tails | 0.242 + 0.038 | 0.251 + 0.023 |

Recovery files are counted as stored. Release 0.7.0 often packed them again to send them.

- **The owner stores the origin's packed tails as they are.** That cuts its writing from 3.1 to 2.4 s a GB on `cdx`, and from 1.9 to 1.5 on `captures`.
- **A model that has seen only whole keys packs their halves badly:** 0.287 N on `urls` and 0.158 on `cdx`. So a quarter of the sample is cut as on the wire. Files grow by 0.4% at most.
- **The price.** A packed tail goes whole, even where the owner knows its start. After one that [packs badly](small-blocks.md#tails-that-pack-badly), the rest of the packet is text.

## Whole jobs

The rig: 4 nodes of one core, 1 GiB, 1 Gbit/s, in turns with 0.7.0. Medians (ranges) of three.

| 0.7.0, then now | `urls` | `cdx` |
|---|---|---|
| Commit, s | 2.72 (2.46-3.08), **3.38** (3.22-3.40) | 2.70 (2.70-2.96), 2.78 (2.49-2.86) |
| CPU s to commit | 9.9, **12.2** | 9.9, 9.7 |
| CPU s until mirrored | 15.2, 14.1 | 15.0, **11.4** |
| Bytes in all / N | 0.383, 0.342 | 0.245, 0.248 |
| Disk / N | 0.676, 0.524 | 0.425, 0.321 |

**URLs commit a quarter later than in 0.7.0.** The aim was to be no slower, and it is missed.

## Where that time goes

| An owner's merging and writing of `urls` | s a GB | One copy / N |
|---|---|---|
| 0.7.0 | 1.5 | 0.452 |
| Now | 4.8 | 0.235 |
| Without the proving decode | 3.1 | 0.235 |
| Blocks packed by the chain code, and proved | 3.9 | 0.311 |
| `--optimize cpu`, which stores no model; 0.7.0 took 0.9 | 2.0 | 0.675 |

The chain code wins back a quarter of the loss for a third more bytes, in both copies and in the mirror. It was not kept. Taking over fields would win 0.2 to 0.3.

## What to try next

None of this is built, and the gains are estimates.

1. **Decode each key once.** An owner now decodes it twice: from the wire, and to prove its block. The proof alone is half of the loss. The mirror's target could give it instead,
   while the runs still exist, but then it would follow the commit.
2. **Prove a block's columns, not its keys.** Comparing the decoded text with the given text saves two checksums and a copy of each key: about 0.6 s a GB. A tail that was taken over has been decoded already, and
   blocks without a model hardly need a proof. This would no longer catch a caller's wrong LCP.
3. **Write runs in wire form.** On CDX lines an origin still takes 1.8 s a GB, of which packing tails is about a third. It reads whole lines from its runs, and copies them to a spill buffer between heads and tails.
4. **A code for URLs whose bits can be taken over,** as tails are. The automata's contexts prevent that. Codes without contexts sent an eighth to a fifth more bytes.
