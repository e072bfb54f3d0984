# Release 0.4.0 beside 0.3.0

[docs/performance.md](../docs/performance.md) has the method and the later nights. Commit a626f36 and release 0.3.0 (7170145) ran in turns on the same keys, one rig at a
time, with seeds 40611 to 40613. 0.3.0 ran only a first night, since every night costs it the same. Time ran out for Spark, and for one run of 0.3.0 at 10 Mbit/s.

## First nights

Medians (ranges) of three. *Link* is the time that the job's bytes to commit need on evenly used links.

| Keys | Release | Commit, s | Link, s | Mirrored, s | In all / N | Mirror / N | CPU s | Disk / N |
|---|---|---|---|---|---|---|---|---|
| `urls` | 0.4.0 | **12.5** (12.2-12.7) | 8.2 | 21.3 (20.7-21.7) | 0.315 (0.315-0.318) | 0.134 | 245 (238-256) | 0.44 |
| | 0.3.0 | 12.0 (12.0-12.7) | 7.9 | 22.1 (21.6-23.5) | 0.330 (0.327-0.352) | 0.157 | 284 (283-306) | 0.60 |
| `cdx` | 0.4.0 | 8.4 (8.2-9.2) | 5.7 | 16.9 (16.8-17.5) | 0.251 (0.249-0.251) | 0.124 | 199 (194-210) | 0.38 |
| | 0.3.0 | 9.2 (8.9-9.6) | 6.1 | 18.8 (18.5-19.7) | 0.279 (0.276-0.285) | 0.144 | 258 (249-270) | 0.50 |
| `captures` | 0.4.0 | 8.1 (7.3-8.5) | 4.8 | 14.6 (13.2-15.1) | 0.186 (0.185-0.186) | 0.080 | 190 (173-194) | 0.26 |
| | 0.3.0 | 10.2 (9.8-10.2) | 6.5 | 17.9 (17.3-18.0) | 0.253 (0.250-0.253) | 0.108 | 244 (239-253) | 0.35 |
| `urls`, 10 Mbit/s | 0.4.0 | **7.9** (7.9-8.0) | 5.4 | 13.7 (13.7-14.7) | 0.356 (0.352-0.358) | 0.158 | 23 | 0.56 |
| | 0.3.0, two runs | 7.7, 7.9 | 5.5, 5.6 | 13.5, 13.6 | 0.360, 0.367 | 0.160, 0.163 | 26, 27 | 0.74 |

On the rig, a first night of URLs commits no sooner than before (bold). It was later in two pairs of three, and its median bytes to commit are 4% more.

On 32 real machines with 1 GB each, also in turns and three times, the releases agreed in key count and D:

| Keys | Release | Commit, s | Mirrored, s | In all / N | CPU s a GB |
|---|---|---|---|---|---|
| `urls` | 2725a0f | 28.8 (28.0-29.3) | 45.7 | 0.322 | 14.6 |
| | 0.3.0 | 32.7 (31.6-33.0) | 55.6 | 0.343 | 15.9 |
| `captures` | b2b48d1 | 27.5 (26.5-27.6) | 40.4 | 0.185 | 15.1 |
| | 0.3.0 | 49.2 (46.7-53.5) | 70.5 | 0.242 | 23.8 |

## Targets

The targets in bytes were set on another generator's keys, which pack worse: 0.3.0 stores 0.86 N of its URLs, and 0.60 N of these. So they are easier to meet here.
Pairs of figures are for `urls` and `cdx`.

| | Target | Result |
|---|---|---|
| N1 | Appended: 0.015 and 0.009 N | **Met**: 0.0086 and 0.0052 |
| | A fifth of 0.3.0's time | **Met**: 0.15 and 0.16. `merge` and gzip were not timed here |
| N2 | Rewritten: 0.035 and 0.016 N | **Met**: 0.025 and 0.0091. Moved lines and real URLs were not run here |
| | Half of 0.3.0's time | **Missed** on `urls`, at 0.55. **Met** on `cdx`, at 0.45 |
| | A sixth of it at 10 Mbit/s | **Missed**: 0.18 |
| N3 | Unchanged: 0.001 N | **Met**: 0.0001 |
| | All new: 1.05 times a first night | **Met** in one run of an early build, `cdx` on 16 machines: 20.6 s and 0.261 N, against 20.1 s and 0.260 N |
| N5 | Two versions take no more disk than one in 0.3.0 | **Met**: 0.46 N against 0.60, and 0.39 against 0.50 |
| T1 | Commit in 1.2 times the link time | **Missed**: 1.53 and 1.47, and 1.70 on `captures` |
| T7 | Half of 0.3.0's CPU | **Missed**: 0.86 and 0.77, and 0.78 on `captures` |
| B5 | The mirror on any link: 0.21 and 0.14 N | **Met** on these keys and links: 0.134 and 0.124. Narrowly **missed** in [pack-once.md](pack-once.md): 0.144 on `cdx`, and 0.216 on `urls` with no cap |

A rewritten night of URLs takes 96 CPU seconds on 16 cores in 6.6 s, so its cores are the limit. [roofline.md](roofline.md) and
[first-night-roofline.md](first-night-roofline.md) show where a first night's time and CPU go.
