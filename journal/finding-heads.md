# Finding the heads

Sorting may move at most 2 D, so an origin must learn how much of each key is enough. There were three candidates.

- **Owner-driven ties** (kept). The origin sends what its own run proves, and the owner asks for more of tied heads.
- **Hashed prefix doubling** (Bingmann, Sanders, Schimek, 2020). All nodes hash prefixes of 8, 16, 32 ... bytes and
  look for duplicates in global rounds. Then they send the prefixes.
- **Whole keys**, front-coded, all counted as sorting.

`build/heads_rivals FILE 16 48` deals a file's keys to 16 origins at random and cuts 48 ranges. The first is the
product's own exchange. The other two are models that use the same packets and codec. The hashes are
Golomb-coded, with one wrong collision in 16, and their rounds are charged no framing. None has a trained model.
Inputs are about 125 MB. The real URLs are 558,399 from the End of Term 2024 seed lists (Apache-2.0).

| Input | D / N | Sorting bytes / D: ties | hashed | whole | All bytes / N: ties | hashed | whole | Rounds: ties | hashed |
|---|---|---|---|---|---|---|---|---|---|
| `urls` | 0.36 | 0.47 | 0.43 | 1.08 | 0.399 | 0.419 | 0.386 | 4 | 10 |
| `cdx` | 0.06 | 0.83 | 0.61 | **4.47** | 0.312 | 0.310 | 0.278 | 4 | 8 |
| `tails` | 0.09 | 0.39 | 0.52 | **8.07** | 0.699 | 0.705 | 0.697 | 1 | 7 |
| `skew` | 0.67 | 0.13 | 0.12 | 0.30 | 0.210 | 0.218 | 0.201 | 3 | 9 |
| `deep` | 0.99 | 0.02 | 0.02 | 0.02 | 0.021 | 0.021 | 0.021 | 4 | 10 |
| real URLs | 0.90 | 0.14 | 0.14 | 0.14 | 0.149 | 0.148 | 0.130 | 2 | 9 |
| `gen binary` | 0.01 | 1.45 | **3.21** | **84.65** | 1.000 | 1.007 | 0.998 | 1 | 5 |

One wrong collision in 1,024 saves up to three rounds and adds up to 0.009 N.

Ties are the only method that stays under 2 D on all of these. Hashing breaks it on short prefixes, mostly by its
first step of 8 bytes. It sends fewer sorting bytes on `urls` and `cdx`, because ties send ahead on purpose, but
hashes are no part of any key, so in all it is level at best and 5% worse on `urls`. Its rounds also wait for every
node, where a tie holds up one range.

Whole keys are always the fewest bytes in all: cutting a key in two costs 3% on `urls`, 12% on `cdx` and 15% on real
URLs. On `cdx` that is the price of the promise. On URLs the ledger could pay for whole keys.
