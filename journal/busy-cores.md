# When the cores are the limit

## The problem

With no cap on the links, 2 GB of `urls` on 16 one-core nodes should take about 1 s with `--optimize cpu` and
1.6 to 1.8 s by default, as DuckDB's time varies. It took about 1.5 and 2.3 s. The profiles were flat. With `--optimize cpu` the kernel had a third
of the busy time and copies a tenth, and no function of ours had over 3%.

All times here are from a machine with other work on its other cores, so they move by a tenth. Each row's variants
ran in turns. docs/performance.md has the quiet figures.

## `--optimize cpu`

| Variant | Seconds | Wire / N | Sort bytes / D |
|---|---|---|---|
| Heads and tails, unpacked | 1.47, 1.53 | 0.69 | 0.75 |
| The same in a third as many ranges | 1.42, 1.49 | 0.70 | 0.75 |
| Whole keys, unpacked, with the ledger switched off | 1.33, 1.46 | 0.68 | 1.55 |
| Whole keys; LZ4 for the packets that the ledger cannot pay for unpacked | 1.54, 1.74 | 0.67 | 1.04 |
| **Whole keys; quick zstd for those packets** | 1.30, 1.38 | 0.54 | 1.16 |
| The same in a third as many ranges | 1.40, 1.49 | 0.56 | 1.24 |

LZ4 was the guess. It sent nearly as much as no packing did, as if many slices still could not pay and went again as
heads. Packing only what is owed keeps the bound, and was no slower than breaking it.

## The default

| Variant | Seconds | Wire / N | Sort bytes / D |
|---|---|---|---|
| At least a quarter of replies get the model, and the share falls 0.12 each 200 ms | 2.27, 2.36 | 0.286 | 0.25 |
| No least share, and growing steps each 100 ms | 2.08, 2.14 | 0.355 | 0.32 |
| The same with quick zstd for level 1 | 1.95, 2.16 | 0.367 | 0.33 |
| The same with level 1, in half as many ranges | 1.97, 2.20 | 0.352 | 0.30 |
| Quick zstd for tails and spares only, and steeper steps | 1.89, 2.00 | 0.372 | 0.32 |
| **Level 1, the steeper steps, and a least share of a sixteenth** | 2.04, 2.04, 2.30 | 0.354 | 0.32 |
| The same with ThinLTO | 1.97, 1.98, 1.99 | 0.353 | 0.32 |

Quick zstd leaves too little room under the goal of 0.38 N. Fewer ranges would put more in flight when a fault
strikes. ThinLTO gave about 3% in both modes, and each of some thirty programs would link slowly, so it was left out.

Short periods had a price that was not foreseen. At 100 Mbit/s cores idle a quarter of the time, but not in every
100 ms, and each busy period cost bytes: 8 GB of `cdx` sent 0.162 N, though its spares had just become smaller. Now
the level may rise above a full share, and two busy periods change nothing. That gave 0.156 N, though two of the three final runs
were back at 0.161 N or more, and took 9.5 s against 8.8. Their cause was not found.

What is left between the two modes is, by estimate from the profiles: packing for the wire 0.2 s, packing segments
0.17 s, the rounds of heads 0.2 s, and 0.09 s of waiting for the models. Unpacked segments would nearly double a
table's disk and its mirror on a fast link. Whole keys would pass the goal for sorting bytes. Neither suits a default.
