# Release 0.5.0 beside 0.4.0

The two ran in turns on the same keys, three times each; figures are medians. [docs/performance.md](../docs/performance.md) has the method, and [eight-hundred](eight-hundred.md) the real machines.
Faults and the last two rows of nights are at 13aa2af, and the rest at 9b7cec8. Keys come from a second generator, unless marked `gen`.

| Keys, night | Commit, s: 0.4.0 | 0.5.0 | CPU s to commit | In all / N |
|---|---|---|---|---|
| `urls`, first | 12.9 (12.8-13.3) | 11.9 (11.9-12.1) | 163, 124 | 0.435, 0.425 |
| rewritten | 5.3 (4.4-6.5) | 4.7 (4.6-4.7) | 75, 61 | 0.0257, 0.0246 |
| moved | 5.4 (4.6-5.6) | 4.6 (4.5-4.8) | 76, 61 | 0.0255, 0.0243 |
| appended | 2.05 (1.70-2.08) | 2.07 (1.90-2.12) | 24, 22 | 0.0112, 0.0107 |
| `cdx`, first | 8.9 (8.4-9.0) | 8.2 (8.2-8.4) | 128, 106 | 0.285, 0.282 |
| rewritten | 3.9 (3.7-4.0) | 3.1 (3.1-3.2) | 54, 41 | 0.0107, 0.0105 |
| `gen urls`, first | 11.6 (11.4-11.7) | 9.7 (9.3-9.9) | 160, 125 | 0.286, 0.277 |
| `gen cdx`, first | 9.5 (9.1-10.0) | 8.5 (8.3-8.5) | 136, 112 | 0.245, 0.242 |
| 4 GB of `urls`, no cap | 4.1 (3.9-4.5) | 3.0 (2.7-3.2) | 60, 44 | 0.524, 0.515 |
| 0.5 GB of `gen urls`, 10 Mbit/s | 7.7 (7.5-7.7) | 7.8 (7.5-8.4) | 17, 14 | 0.353, 0.352 |
| `gen urls`, `merge` with removals | 5.0 (4.9-5.1) | 2.2 (2.1-2.2) | 21, 15 | 0.069, 0.011 |

| Target | Result |
|---|---|
| T1, 1.2 times 0.4.0's link time | **Missed**: 1.25 on `urls` and 1.36 on `cdx` |
| T7, half the CPU | **Missed**: 0.76 and 0.83 |
| T2, 0.8 of 0.3.0's time with no cap | **Met**: 2.97 s against 4.00 |
| T5, look-ups in 10 ms during a job | **Missed**: 114 ms (77-138), against 101 (94-105) for 0.4.0 |
| N6, rewritten nights in 0.4 of the time | **Missed**: 0.88 and 0.80 |
| N9, a merge with removals in 0.02 N | **Met**: 0.011 on `gen urls` |
| F5, a third of the links dead, 1.15 | **Met**: 1.08, though 0.4.0 had 1.06 |
| F8, rolling pauses, 1.25 | At the limit: 1.25 (1.24-1.29), against 1.41 |
| F9, a slow link with a deep queue, 1.3 and 6 connections | **Met**: 76 s, or 83 s for the leader, where its keys need 68; 2 connections a peer. 0.4.0 took 174 and 125 s, with 50 to 75 |
| F1, one fault, 1.15; single runs | **Met** for a follower that is killed (1.13) or slowed (1.07). **Missed** if it is paused or cut off (1.17), and for the leader (1.18 to 1.20) |
| Thirty nights no worse; single runs | Mixed. With new keys everywhere, the last night takes 1.29 times the second, where 1.07 was published. Under one host it takes 1.13, for 1.19 |
| `cat` at 600 MB/s with the nodes' CPU | **Missed**: 506 (496-562). 0.4.0 gave 533 (512-639) beside it |
