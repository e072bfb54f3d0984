# Release 0.8.0 beside 0.7.0

The targets are set against 0.7.0 (d97f544). The two ran in turns on the same keys, three times each, on virtual machines that ran nothing else: 32 cores of AMD EPYC, on shared hosts.
[docs/performance.md](../docs/performance.md) has the method and the medians. Keys come from `prefixsort gen`, with seeds that no earlier run had used. No real lines were timed here.

There were five series, each on a fresh machine, and [a sixth](#first-nights-on-the-released-source) for first nights. Compare within a series only: the same look-up took 410 µs with 0.7.0 in the first, and 373 in the third.

| Series | Commit | Seeds | What |
|---|---|---|---|
| 1 | e952bcb9 | 8101, 8102 | Waits of look-ups, deltas and takedowns, seeks, small merges, RocksDB |
| 2 | e952bcb9 | 8201 to 8204 | Spark, DuckDB, the first working commit; S3, one gzip file, a client's file, HTTP |
| 3 | 93203a51 | 8301 to 8309 | First nights, CPU of look-ups, appends, 32 local and shared files, the ways out, a million files |
| 4 | 04bf2d77 | 8401 | Local and shared files, after [two fixes](sharing-input.md#two-losses-against-070) |
| 5 | d16af26e | 8501 | Those again, and one plain shared file. Four turns, each the median of three jobs |

## The targets

| Target | Result |
|---|---|
| T1, 1.12 times 0.7.0's link time | **Missed**: 1.40 on URLs and 1.42 on captures. 0.7.0 takes 1.49 and 1.66 |
| T2, half the time, at no more bytes | **Met in one case of four.** At 1 Gbit/s, 1.16 on URLs and 0.64 on captures. At 4×8, 0.73 and 0.47. Bytes are 0.77 to 0.88 |
| T3, half the CPU to commit, and 0.4 until mirrored | **Missed**: 0.98 to 1.20 and 0.86 to 0.95 on URLs; 0.64 to 0.70 and 0.48 to 0.58 on captures |
| T4, 0.75 of the disk | **Met.** With kept hashes, 0.76 on URLs and 0.58 on captures. Less their 16 bytes a key, URLs come to 0.65 |
| T5, 1.2 times local input | **Met** by local gzip (1.02), S3 (1.03) and gzip from S3 (1.08). `--shared` missed it in series 3, with 1.57 for 0.7.0's 1.38, and is now at the limit: 1.07 in series 4, and 1.21 in series 5. Local input was slow in series 4, at 830 MB/s (826-931) for 0.7.0's 948 (940-1,017) |
| T6, no slower | **Met** by the clock: `cat` is 2.2 times as fast, `export` 1.1 to 1.5 times, and `sort` the same. Their CPU was not measured |
| D1, one line in 4 MB and 0.2 s | **Met**: 0.1 MB and 0.07 s, at 1 and 4 GB |
| D2, 30 µs a key | **Met**: 12 µs at 4 GB, for 0.7.0's 35, and 21 at 1 GB in one run. At 4 GB it reads 197 MB, for 3,022 |
| D1 to D7 on deep tables | [Partly met](deep-targets.md). D1 is missed at 100 GB, and D2 on captures |
| L1, 80 µs a look-up | **Missed**: 138 and 148 µs, or 0.37 of 0.7.0. In series 1: 187 (153-200) plain, 223 (174-253) after three merges, and 167 (150-176) once 998 takedowns were added. RocksDB takes 8.3 |
| L3, no wait over 0.2 s | **Met** for a paused leader: 44 ms at worst. A killed leader and a stopped etcd were not timed |
| L4, 25 ms | **Met**: 12 to 14 ms, and 9 to 10 with a node paused. Nights took up to 7% longer. One run's nights with a paused node took 8.1 s, even without look-ups, and the others' 4.4 |
| L5, 20 ms | **Met** in the median: 1.1 to 3.7 ms. The slowest of 1,000 queries took 167 ms. One run |
| A1, 200 posts a second, and 1,000 with 400 writers | **Missed**, narrowly: 182 (150-201) and 1,000 (898-1,070), falling with each turn on one table. Fresh tables gave 181 (170-184) and 1,009 (991-1,088). RocksDB, with one copy, takes 2,136. [Another machine](appends.md#why-a-post-grows-dearer) met it on a table of 500 MB, with 219 to 259 and 1,048 to 1,297 |
| A2, look-ups meanwhile | The wait is **met**: 4 to 5 ms at the 99th percentile, beside 199 posts a second. Flat out, 16 nodes answer 32,000 a second in place of 55,000, since the posts take five cores. The look-ups' own CPU was not separated |

## Every first night

Seconds to commit, in the order of the runs, and the median CPU seconds until mirrored.

| Keys | Nodes × cores, Mbit/s | 93203a51 | 0.7.0 | CPU | 0.7.0's |
|---|---|---|---|---|---|
| URLs | 16×1, 100 | 9.19, 9.05, 9.11 | 9.53, 9.70, 9.71 | 142 | 165 |
| URLs | 16×1, 1,000 | 5.61, 5.74, 5.81 | 4.92, 4.93, 5.37 | 104 | 109 |
| URLs | 4×8, 10,000 | 4.42, 4.12, 3.71 | 6.28, 5.67, 5.24 | 123 | 130 |
| Captures | 16×1, 100 | 6.81, 6.54, 6.45 | 7.64, 7.60, 7.08 | 91 | 157 |
| Captures | 16×1, 1,000 | 3.69, 3.74, 3.97 | 5.77, 5.88, 6.79 | 60 | 125 |
| Captures | 4×8, 10,000 | 2.59, 2.85, 2.64 | 5.49, 5.58, 5.82 | 72 | 136 |

At 100 Mbit/s, the bytes to commit need 6.5 s for URLs with either release. For captures they need 4.1 s, and 4.6 with 0.7.0.
URLs at 1 Gbit/s are slower than before. There 0.7.0 commits with 0.225 N on the wire, and this release with 0.142 N, so its lead is gone once the table is mirrored.

The chart's runs, in series 2:

| Keys | prefixsort | Mirrored | Spark | DuckDB |
|---|---|---|---|---|
| URLs | 9.31, 9.71, 9.17 | 17.76, 18.40, 17.60 | 36.83, 36.36, 37.88 | 25.93, 20.14, 19.61 |
| Captures | 6.37, 6.66, 7.65 | 10.56, 10.63, 11.84 | 22.46, 24.05, 21.99 | 12.98, 17.48, 17.00 |

Spark sent 0.384 N and 0.245 N. `bench.performance_chart` drew these figures.

The first working commit, b1693b6e, ran twice on the same URLs with its own rig, 20 minutes later, while the host was busier. It committed in 22.95 and 21.77 s, was mirrored at 38.95 and 38.06 s, and sent 0.449 N.

## First nights on the released source

A sixth series ran ee3a2175, after the work on [the origin's loops](origins-passes.md) and on [thread switches](fewer-switches.md). Its processors had AVX2 only, and its seeds were 9330, 9892 and 9420.
The manual's table is from here. ee3a2175 always had the first turn, which was the slower of its two at 1 Gbit/s in all three pairs.

| Keys | Nodes × cores, Mbit/s | ee3a2175 | b99ac447, before that work | 0.7.0 | CPU until mirrored | 0.7.0's |
|---|---|---|---|---|---|---|
| URLs | 16×1, 100 | 9.19, 8.86, 9.12 | | 9.55, 9.92, 9.69 | 154 | 184 |
| URLs | 16×1, 1,000 | 6.21, 5.50, 6.58, 5.81, 5.90, 5.53 | 5.87, 6.26, 6.22, 5.61, 5.80, 5.57 | 5.66, 5.34, 6.14, 5.30, 5.52, 5.37 | 104 | 115 |
| URLs | 4×8, 10,000 | 3.89, 3.86, 3.76 | 3.94, 3.83, 4.09 | 5.57, 5.47, 5.93 | 114 | 132 |
| Captures | 16×1, 100 | 6.24, 6.19, 6.25 | | 7.27, 7.35, 6.98 | 85 | 159 |
| Captures | 16×1, 1,000 | 4.20, 3.88, 4.11 | | 6.05, 5.45, 5.90 | 66 | 131 |
| Captures | 4×8, 10,000 | 2.75, 2.50, 2.55 | | 5.64, 5.52, 5.54 | 69 | 136 |

**That work does not show in a whole job's time here,** though its parts had each gained 6 to 9% of the CPU. The median CPU to commit fell from 89 s to 87 at 16×1, and from 110 to 105 at 4×8.
The verdicts stand. T1 is 1.40 and 1.36. T2 is 1.08 and 0.70 at 1 Gbit/s, and 0.69 and 0.46 at 4×8. T3 is 0.97 to 1.12 on URLs, and 0.65 to 0.66 on captures.

## What gained nothing, and what was left out

- **Fetching a model's tables before a large block** (1e2d6181) gains nothing on a quiet machine. With it reverted, in the same turns as the second row above, URLs took 5.71, 5.59 and 5.72 s, and 84 s of CPU to commit for 85.
- **Series 2's times for the ways out and a million files were dropped.** The host starved the machine's processors, `sort` fell from 2.3 to 0.8 GB/s with either release, and both ran out of time. Series 3 repeated them.
- **One gzip file** was not reached in series 3. The clusters of that stopped run may have idled beside the million files, for both releases alike.
- **A million files** take 4.5 times as long as one file a node, and 8 times with 0.7.0. [Release 0.6.0](release-0.6.0.md) had 1.9 times, on another machine. The cause was not looked for.
- The ways out were timed by hand: `cat` to `/dev/null`, and `export --parts 16` and `sort -o` to `/dev/shm`. Each `sort`, and the first round of the others, was compared with 0.7.0's sorted file. As zstd, `export` wrote 1.86 GB/s, for 1.61.
