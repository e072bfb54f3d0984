# Release 0.4.0 beside 0.3.0

[docs/performance.md](../docs/performance.md) has the method. Commit 7084f77 and release 0.3.0 (7170145) ran in turns on the same keys, one rig at a time on an idle machine,
with one fresh seed a row (77111 to 77212). Every answer was checked. 0.3.0 ran only a first night, since every night costs it the same.

The targets were set on a second generator's keys, which is not part of this project. They pack worse than those of `prefixsort gen`, so the verdicts use them unless
they say otherwise. `python3 -m bench.rig --input DIR --nights first,rewritten,appended` runs any such keys, from `DIR/1/keys`, `DIR/2/keys` and `DIR/3/added`.

## First nights

Medians (ranges) of three, at 100 Mbit/s. *Link* is the time that the job's bytes to commit need on evenly used links.

| Keys | Release | Commit, s | Link, s | Mirrored, s | In all / N | Mirror / N | CPU s | Disk / N |
|---|---|---|---|---|---|---|---|---|
| `urls`, 8.0 GB | 0.4.0 | 13.1 (13.0-13.2) | 9.6 | 24.5 (24.5-24.9) | 0.435 | 0.206 | 274 (273-282) | 0.62 |
| | 0.3.0 | 13.3 (13.1-13.3) | 9.8 | 25.8 (25.0-26.4) | 0.453 (0.444-0.469) | 0.219 | 323 (311-339) | 0.82 |
| `cdx`, 8.0 GB | 0.4.0 | **9.2** (8.7-9.4) | 6.1 | 17.4 (16.8-18.0) | 0.285 | 0.140 | 205 (188-210) | 0.42 |
| | 0.3.0 | 9.0 (8.7-10.0) | 6.4 | 18.7 (18.1-20.3) | 0.324 (0.310-0.326) | 0.172 | 250 (243-275) | 0.56 |
| `urls` as gzip, one run | 0.4.0 | 14.1 | 9.6 | 25.9 | 0.435 | 0.206 | 286 | 0.62 |
| | 0.3.0 | 16.5 | 10.1 | 29.4 | 0.474 | 0.232 | 383 | 0.82 |
| `urls`, 0.5 GB, 10 Mbit/s | 0.4.0 | 9.2 (9.2-9.3) | 6.7 | **17.3** (16.8-17.6) | 0.485 | 0.227 | 28 (25-29) | 0.73 |
| | 0.3.0 | 9.5 (9.4-9.7) | 6.8 | 17.1 (16.8-17.3) | 0.489 | 0.227 | 34 (33-35) | 0.95 |
| Real URLs, 39 MB, 10 Mbit/s | 0.4.0 | **0.65** (0.61-0.65) | 0.26 | 1.0 | 0.223 | 0.092 | 2 | 0.85 |
| | 0.3.0 | 0.62 (0.60-0.65) | 0.26 | 1.0 | 0.223 | 0.094 | 2 | 0.85 |
| `gen urls`, 8.6 GB | 0.4.0 | 11.0 (10.2-11.3) | 6.8 | 19.9 (18.8-20.5) | 0.282 | 0.130 | 232 (209-240) | 0.43 |
| | 0.3.0 | 12.4 (11.5-12.7) | 7.9 | 22.7 (21.6-23.2) | 0.333 (0.322-0.348) | 0.157 | 293 (274-306) | 0.60 |
| `gen cdx`, 8.6 GB | 0.4.0 | 8.6 (8.6-9.1) | 5.7 | 17.2 (16.7-17.4) | 0.248 | 0.121 | 191 (189-208) | 0.38 |
| | 0.3.0 | 9.2 (9.0-9.4) | 6.1 | 18.6 (18.4-19.1) | 0.278 | 0.142 | 252 (247-252) | 0.50 |
| `gen captures`, 8.6 GB | 0.4.0 | 7.5 (6.9-7.8) | 4.8 | 13.5 (12.3-13.5) | 0.180 | 0.074 | 171 (150-174) | 0.25 |
| | 0.3.0, one run | 10.7 | 6.5 | 18.7 | 0.255 | 0.110 | 257 | 0.35 |

Bold is where 0.4.0's median is the later one. On the second generator's keys a first night commits no sooner than before: the gain in time shows only on the
keys of `prefixsort gen`. The real URLs are a selection from end-of-term/eot2024 (Apache-2.0), shuffled.

Spark 4.1.2 ran on a like machine, in turns with 0.3.0, on the same `gen` keys: 37.8 s (36.9-39.3) and 0.384 N for URLs, and 21.0 s (19.2-22.7) and 0.261 N for CDX lines.
0.3.0 took 12.8 s and 9.1 s there, so the machines were level. 0.4.0 commits in 0.29 and 0.41 of Spark's time.

On 32 real machines with 1 GB each, also in turns and three times, the releases agreed in key count and D:

| Keys | Release | Commit, s | Mirrored, s | In all / N | CPU s a GB |
|---|---|---|---|---|---|
| `urls` | 2725a0f | 28.8 (28.0-29.3) | 45.7 | 0.322 | 14.6 |
| | 0.3.0 | 32.7 (31.6-33.0) | 55.6 | 0.343 | 15.9 |
| `captures` | b2b48d1 | 27.5 (26.5-27.6) | 40.4 | 0.185 | 15.1 |
| | 0.3.0 | 49.2 (46.7-53.5) | 70.5 | 0.242 | 23.8 |

## Later nights

| Keys | Night | Commit, s | Over 0.3.0's | In all / N | CPU s |
|---|---|---|---|---|---|
| `urls` | appended | 1.86 (1.82-1.96) | 0.14 | 0.0111 | 23 |
| | appended gzip, one run | 1.85 | 0.11 | 0.0114 | 23 |
| | `merge`, one run | 1.66 | 0.13 | 0.0108 | 21 |
| | rewritten | 5.35 (5.24-6.19) | 0.40 | 0.0257 | 75 |
| | moved, one run, another seed | 6.30 | 0.48 | 0.0256 | 88 |
| `cdx` | appended | 1.57 (1.50-1.60) | 0.17 | 0.0064 | 19 |
| | `merge`, one run | 1.32 | 0.15 | 0.0062 | 17 |
| | rewritten | 3.44 (3.41-3.92) | 0.38 | 0.0107 | 48 |
| | moved | 3.94 (3.42-4.77) | 0.44 | 0.0106 | 54 |
| `urls`, 10 Mbit/s | rewritten | 1.48 (1.47-1.51) | 0.156 | 0.0283 | 7 |
| | moved | 1.56 (1.53-1.57) | 0.164 | 0.0280 | 8 |
| Real URLs, 10 Mbit/s | rewritten | 0.25 | 0.40 | 0.0362 | 1 |

Input was on a memory-backed disk, where files' digests are not cached, so appended nights read all the old files again.

## With no cap

2 GB, one run each, with default settings.

| Keys | Release | Commit, s | Mirrored, s | To commit / N | Goal | Sort bytes / D | Mirror / N | CPU s |
|---|---|---|---|---|---|---|---|---|
| `urls` | 0.4.0 | 1.96 | **3.1** | 0.323 | 0.38 | 0.26 | 0.216 | **43** |
| | 0.3.0 | 1.93 | 2.3 | 0.327 | | 0.26 | 0.431 | 32 |
| `cdx` | 0.4.0 | 1.99 | **2.9** | 0.149 | 0.29 | 0.32 | 0.142 | **38** |
| | 0.3.0 | 2.34 | 2.7 | 0.156 | | 0.45 | 0.289 | 35 |
| Random tails | 0.4.0 | 2.08 | 2.6 | **0.727** | 0.71 | 0.37 | 0.706 | 36 |
| Half one hot key | 0.4.0 | 1.39 | 2.1 | 0.160 | 0.215 | 0.08 | 0.110 | 28 |
| 64 prefixes of 4 KB | 0.4.0 | 0.36 | 0.4 | 0.006 | 0.02 | 0.006 | 0.006 | 4 |
| 100,000 prefixes of 4 KB | 0.4.0 | 2.32 | 2.5 | 0.726 | 0.744 | 0.69 | 0.169 | 35 |

0.3.0 did not run beside the last four. It had sent 0.700 N of random tails and 0.652 N of the 100,000 prefixes, with other seeds. The cause of the rise is not known.

## Targets

Pairs of figures are for `urls` and `cdx`.

| | Target | Result |
|---|---|---|
| N1 | Appended and `merge`: 0.015 and 0.009 N | **Met**: 0.0111 and 0.0064 |
| | A fifth of 0.3.0's time, plain or gzip | **Met**: 0.14 and 0.17, and 0.11 for gzip URLs |
| N2 | Rewritten and moved: 0.035 and 0.016 N | **Met**: 0.026 and 0.011. Narrowly **missed** on real URLs, at 0.036, with only 2.4 MB a node |
| | Half of 0.3.0's time | **Met**: 0.40 and 0.38, or 0.48 and 0.44 when moved. Narrowly **missed** on `gen urls`, at 0.51 |
| | A sixth of it at 10 Mbit/s | Narrowly **met**: 0.156, and 0.164 when moved. **Missed** on the 39 MB of real URLs, at 0.40 |
| N3 | Unchanged: 0.001 N | **Met** at 8 GB: 0.0001. It was 0.004 N for 41 MB at commit 1e8e7f3 |
| | All new: 1.05 times a first night | **Met** in one run on `gen cdx`: 8.5 s and 0.248 N, against 8.6 s and 0.248 N |
| N4 | The thirtieth night within 1.3 times the second | On `gen urls`. **Met** in time (1.07, and 1.19 under one host) and bytes (1.14, 1.22). **Missed** in CPU under one host: 1.36, or 1.29 over three nights |
| | Reads within 1.3 times a fresh table's | **Met** by `cat` (1.05, 1.11) and the median look-up (1.17, 1.02). **Missed** at the 99th percentile in the first series: 3.8 ms (1.5-4.9) over 1.9 ms |
| | No node over 1.5 times the mean | **Met**: 1.14 and 1.29 |
| N5 | Two versions take no more disk than one in 0.3.0 | **Met**: 0.63 N against 0.82, and 0.43 against 0.56 |
| T1 | Commit in 1.2 times the link time | **Missed**: 1.37 and 1.50. On `gen` keys 1.62 and 1.51, and 1.57 on `captures` |
| T7 | Half of 0.3.0's CPU | **Missed**: 0.85 and 0.82. On `gen` keys 0.79 and 0.76, and 0.67 on `captures` |
| B5 | The mirror on any link: 0.21 and 0.14 N | **Met** at 100 Mbit/s: 0.206 and 0.140. Narrowly **missed** with no cap, at 0.216 and 0.142, and for 0.5 GB of URLs at 10 Mbit/s, at 0.227 |
| T2 | No cap: the default as fast as 0.3.0's `--optimize cpu` | **Missed**: 2.07 s (2.00-2.07) against 1.32 s (1.26-1.36), for 2 GB of URLs with no mirror. It sent 0.32 N against 0.56 N |
| T5 | `cat` 600 MB/s a core, with the nodes' CPU | On `gen urls`. **Met** to `/dev/null`: 646 (526-697). **Missed** to a file: 544 |
| | Look-ups in 5 ms at the 99th percentile | **Met** over HTTP: 1.8 ms, or 4.1 ms on capped links. **Missed** by `cat --prefix`: 7.8 ms |
| | And in 10 ms during a job | **Missed**: 15.5 ms, and 123 ms on one-core nodes at 100 Mbit/s |
| 0.3.0's goals | Bytes to commit | **Met** on five kinds. **Missed** on random tails, which 0.3.0 met: 0.727 N against 0.71 |
| | 1 MB in 0.3 s; half of Spark's time | **Met**: 0.08 s; 0.29 and 0.41 |

The ways in, in MB/s beside 0.3.0's: shared 851 and 643, shared gzip 212 and 147, a client's file 518 and 323, HTTP 299 and 130.

Not run: DuckDB, 0.4.0 with `--optimize cpu`, Spark on the second generator's keys, a larger set of real URLs, and gzip from a client or over HTTP.
[roofline.md](roofline.md) and [first-night-roofline.md](first-night-roofline.md) show where a first night's time and CPU go.
