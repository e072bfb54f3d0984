# What a sample should weigh

Splitters are quantiles of a sample, so they even out whatever the sample is spaced by. The published sorters
offer strings or characters. A range's cost here is the bytes that cross the network, and those are front-coded,
with a repeated key sent once.

`build/sampling_rivals FILE 16 96` models all three with regular sampling of 16 origins' sorted keys, 48 samples a
range. The table has the largest of 96 equal ranges over the mean, in front-coded bytes. Inputs are about 125 MB.
The real URLs are 558,399 from the End of Term 2024 seed lists (Apache-2.0).

| Input | By strings | By characters | By front-coded bytes (kept) | The last, in the input's bytes |
|---|---|---|---|---|
| `urls` | 1.17 | 1.15 | 1.05 | 1.54 |
| `cdx` | 1.11 | 1.07 | 1.06 | 1.11 |
| `tails` | 1.07 | 1.08 | 1.06 | 1.06 |
| `skew` | 1.72 | 2.29 | 1.08 | 48.38 |
| `deep` | 3.94 | 3.95 | 1.12 | 6.39 |
| real URLs | 4.59 | 1.90 | 1.07 | 3.28 |

Strings and characters both spend half of their splitters on the hot key of `skew`, which costs almost nothing to
send, and neither sees that long shared prefixes are nearly free. The product draws them
[as the keys pass](sending-while-sorting.md).

The drawback is in the last column. Ranges are uneven in plain bytes, so work that touches whole keys, such as the
digest, is less even than the network's. Parts are not affected, because owners cut them by size afterwards.
