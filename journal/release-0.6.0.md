# Release 0.6.0 beside 0.4.0

The targets are set against 0.4.0 (fe4677d). It and commit 5c448a6 ran in turns on the same keys, three times each, on an otherwise idle machine; figures are medians.
[docs/performance.md](../docs/performance.md) has the method. Keys come from a second generator, and the nights ran in the order of the rows. Every answer was checked.
Changes after 5c448a6, such as the send window's smaller start, are in none of these figures.

| Keys, night | Commit, s: 0.4.0 | 0.6.0 | Mirrored, s | Link, s | CPU s to commit | Until mirrored | In all / N | Disk / N |
|---|---|---|---|---|---|---|---|---|
| `urls`, first | 13.6 (13.3-13.8) | 11.8 (11.6-12.1) | 25.8, 23.1 | 9.56, 9.15 | 184, 127 | 282, 197 | 0.435, 0.425 | 0.62, 0.78 |
| rewritten | 5.66 (5.64-5.94) | 2.91 (2.78-3.15) | 5.7, 3.0 | 1.09, 0.55 | 80, 37 | 80, 37 | 0.0257, 0.0129 | 0.63, 0.79 |
| appended | 2.09 (1.99-2.14) | 1.95 (1.73-2.01) | 2.1, 2.0 | 0.49, 0.47 | 27, 23 | 27, 23 | 0.0113, 0.0108 | 0.63, 0.79 |
| moved | 6.24 (5.26-6.62) | **7.14** (6.42-7.38) | 6.3, 7.2 | 1.10, 1.06 | 87, 72 | 87, 72 | 0.0251, 0.0241 | 0.65, 0.80 |
| `cdx`, first | 9.02 (8.59-9.14) | 8.32 (8.29-8.51) | 17.5, 16.4 | 6.07, 5.99 | 129, 102 | 204, 163 | 0.285, 0.283 | 0.42, 0.44 |
| rewritten | 3.80 (3.57-4.04) | 1.97 (1.96-2.03) | 3.8, 2.0 | 0.45, 0.31 | 52, 25 | 52, 25 | 0.0107, 0.0072 | 0.43, 0.45 |

Every rewritten night in this table was sifted: its `hashes_unused` was empty. Every moved night sorted all keys, and gave too many changed or moved keys as the reason.

| Target | Result |
|---|---|
| T1, 1.2 times 0.4.0's link time | **Missed**: 1.24 on `urls` and 1.37 on `cdx` |
| T7, half the CPU to commit, and 0.6 until mirrored | **Missed**: 0.69 and 0.70 on `urls`, 0.80 and 0.80 on `cdx` |
| N6, rewritten nights in 0.4 of the time and CPU | **Missed**: 0.51 and 0.46 on `urls`, 0.52 and 0.48 on `cdx`, at 0.50 and 0.67 of the bytes. 0.5.0 took 0.88 and 0.80 of the time |
| N6, moved nights likewise | **Missed**: 1.14 of the time and 0.83 of the CPU, at 0.96 of the bytes. After [a fix](#moved-nights-after-a-fix), 0.79 and 0.73 |
| N8, appended from a million files in twice the time; three nights of one run | **Met**, narrowly: 1.09 s (1.01-1.11) against 0.57 (0.56-0.64), or 1.9 times. Every old file was reused |
| F5, a third of the links dead, 1.15; single run | **Met**: 1.09, or 71.1 s against 65.4 |
| F8, rolling pauses, 1.25; single run | **Missed**, narrowly: 1.26, or 72.7 s against 57.8. 0.5.0 had 1.25 (1.24-1.29) |
| F9, a slow link with a deep queue, 1.3 and 6 connections; single runs | **Met**: 76 s, or 82 s for the leader, where its keys need 68: 1.12 and 1.20. 1.9 and 2.1 connections a peer |
| Thirty nights no worse; single runs | **Missed** in growth. The last night takes 1.40 times the second with new keys everywhere, and 1.69 under one host, where 0.5.0 had 1.29 and 1.13. The last nights themselves are shorter: 0.73 and 0.85 s, for 1.24 and 1.27 |
| `cat` at 600 MB/s with the nodes' CPU | **Not measured again**. It was missed at 9b7cec8, with 506 (496-562) |

The six jobs for F5, F8 and F9 ran at the same time, each on its own rig. T2, T5, N9 and F1 were not measured again; [release-0.5.0](release-0.5.0.md) has them.

## What got worse

- **Disk** grows by the kept hashes: from 0.62 to 0.78 N on `urls`, and from 0.5.0's 0.44 to 0.63 N on `gen urls`. The most in thirty nights is 0.79 N, for 0.58.
- **Thirty nights under one host** end at 2.6 times the second night's bytes, for 0.5.0's 1.19. That is 0.0129 N, still under its 0.0203 N. The cause was not looked for.
- **`cat` after thirty nights** takes 1.10 and 1.12 times a fresh table's time, for 0.92 and 1.03.

## Moved nights, after a fix

The moved night above was slower than 0.4.0's in all three pairs of runs. Its files begin with the keys that stayed, so one node took its input for known, sifted it, and then sorted it again while all waited.
Eight places of the input now vote. This series is at 80079ff, on other `urls`, in turns with 0.4.0. Fault cases kept the other 16 cores busy for most of it, which slowed both releases.

| Night | Commit, s: 0.4.0 | 0.6.0 | CPU s to commit |
|---|---|---|---|
| First | 14.3 (13.4-14.6) | 12.4 (12.4-12.6) | 201, 150 |
| Rewritten | 7.22 (6.49-8.15) | 3.31 (3.22-3.33) | 99, 40 |
| Appended | 2.08 (2.08-2.21) | 2.07 (1.92-2.11) | 27, 24 |
| Moved | 7.41 (6.56-8.75) | 5.86 (5.60-7.02) | 104, 76 |
