# Timing every feature before release 0.8.0

The benchmarks use generated keys and time one path each. This survey used the features in turn, on lines that nobody had tuned to, to find what they miss.

*URLs* are 377 MB: the real ones of `eot`, under eight host prefixes and shuffled. *CDXJ* is 427 MB of captures made up for those URLs. Each was in 200 files.
Four nodes of one thread and 1 GiB had their disks in memory. The 32 cores had a load of over 100 from other work, so seconds say little, and CPU is higher than on a quiet machine.
Tables, exports and look-ups were compared with `LC_ALL=C sort` and `grep`, and filtered or reworded answers by their number of lines. None was wrong.

## The survey

CPU seconds of the client and all nodes: the median of three runs, and the worst. The two releases ran at the same time, the new one at 8afd2373. Submits include the mirror.

| | CDXJ, 0.7.0 | Now | URLs, 0.7.0 | Now |
|---|---|---|---|---|
| `sort` | 2.20 (2.34) | 2.06 (2.22) | 2.12 (2.31) | 2.11 (2.18) |
| `sort -S 64M` | 1.81 (2.02) | 1.84 (1.94) | 2.04 (2.17) | 2.02 (2.11) |
| `submit --local` | 6.81 (6.88) | 3.86 (3.97) | 5.79 (6.39) | 4.60 (4.82) |
| The same, gzip | 6.97 (7.09) | 4.02 (4.15) | 6.28 (6.89) | 5.29 (5.44) |
| `--shared` | 5.97 (6.20) | 3.35 (3.43) | 5.41 (6.08) | 4.50 (4.57) |
| S3 | 7.04 (7.21) | 4.51 (4.52) | 6.40 (7.77) | 5.41 (5.54) |
| S3, gzip | 7.21 (7.23) | 4.46 (4.88) | 6.41 (7.01) | 5.35 (5.51) |
| A client's file | 8.44 (9.18) | 6.12 (6.32) | 8.45 (8.51) | 7.25 (7.60) |
| `PUT` | 9.29 (9.46) | 6.27 (6.57) | 8.90 (9.10) | 7.17 (7.62) |
| Ten submits of 430 KB | 1.90 (1.97) | 1.45 (1.65) | 1.96 (1.99) | 1.57 (1.60) |
| An unchanged night | 0.39 (0.42) | 0.22 (0.26) | 0.48 (0.50) | 0.24 (0.26) |
| `merge` of 0.3% | 1.18 (1.30) | 0.53 (0.54) | 1.09 (1.13) | 0.60 (0.66) |
| 20 merges of a line | 7.38 (8.84) | 1.99 (2.01) | 7.29 (7.49) | 1.93 (2.05) |
| 20 appends of a line |  | 0.83 (0.85) |  | 0.83 (0.89) |
| `append` of all |  | 6.32 (7.17) |  | 7.00 (7.03) |
| `/outback`, posting 100,000 lines |  | 1.63 (1.69) |  |  |
| **`cat`** | 0.82 (0.98) | 0.91 (1.05) | 0.65 (0.79) | 0.83 (1.04) |
| **`cat` after the merge** | 0.72 (0.79) | 1.00 (1.08) | 0.62 (0.64) | 0.92 (0.94) |
| **`cat` with a takedown** | 0.77 (0.84) | 0.83 (0.85) | 0.69 (0.76) | 0.86 (1.06) |
| `cat` of a view |  | 0.91 (1.01) |  | 0.81 (0.83) |
| `/keys`, all | 1.31 (1.35) | 1.31 (1.35) | 1.05 (1.06) | 1.10 (1.15) |
| `/keys`, µs a look-up | 676 (724) | 257 (268) |  |  |
| The same after the merge | 686 (714) | 312 (329) |  |  |
| The same in a view |  | 248 (309) |  |  |
| `/cdx`, µs a look-up | 708 (774) | 262 (287) |  |  |
| `/cdx`, 527,000 lines | 0.51 (0.61) | 0.57 (0.61) |  |  |
| The same, filtered, as JSON | 4.31 (4.41) | 0.65 (0.67) |  |  |
| The same lines by `/outback` |  | 1.15 (1.17) |  |  |
| **`export`** | 1.27 (1.34) | 1.31 (1.36) | 0.98 (1.00) | 1.20 (1.31) |
| **`export --shared`, zstd** | 3.20 (3.25) | 3.54 (4.14) | 1.97 (2.02) | 2.83 (2.86) |
| **`export`, ZipNum** | 3.99 (4.55) | 4.47 (4.64) |  |  |
| `verify` | 2.46 (2.58) | 1.39 (1.47) | 1.49 (1.61) | 1.31 (1.34) |
| `diff` of the merge |  | 0.35 (0.36) |  | 0.30 (0.34) |
| `diff` of two tables |  | 1.56 (1.63) |  | 1.57 (1.58) |
| `backup` |  | 0.57 (0.61) |  | 0.50 (0.51) |
| `backup` after the merge |  | 2.62 (2.66) |  | 2.30 (2.56) |
| A first `backup` of that, to S3 |  | 3.66 (4.33) |  | 3.26 (3.56) |
| `restore` |  | 1.05 (1.07) |  | 0.91 (0.92) |
| `restore` from S3 |  | 1.42 (1.76) |  | 1.30 (1.30) |
| 40 of `ls` | 0.47 (0.55) | 0.42 (0.46) | 0.43 (0.43) | 0.45 (0.45) |
| 20 of `cluster status` | 0.51 (0.58) | 0.51 (0.52) | 0.50 (0.52) | 0.50 (0.52) |

A rollback, a takedown or its lifting takes 0.02. Over HTTPS, single runs of a `PUT`, a whole read, look-ups, posts and two dozen kinds of CDX query showed only the slow JSON and XML below.

**The bold rows are slower than in 0.7.0, and stay so.** Almost half of `cat` is the model's decoder, which is [near its limit](vector-model.md#the-roofline). These exports have parts of only 1.6 MB,
and holders pack the first 96 KB of each anew, which is a tenth of their CPU. A `backup` of a version with deltas costs five times that of one without.

## What each change gained

Three runs each, in turns.

| Change | Case | Before | After |
|---|---|---|---|
| A line's fields are views of it, and only unusual JSON gets a tree | `/cdx` with a filter, CPU seconds | 3.1, 3.6, 3.2 | 0.54, 0.67, 0.66 |
| | `output=json` | 4.5, 5.1, 5.7 | 0.77, 0.58, 0.76 |
| | `/outback` | 4.4, 4.5, 4.1 | 1.1, 1.0, 0.71 |
| | `/outback`, 264,000 CDX lines | 2.0, 2.0, 2.7 | 0.47, 0.54, 0.68 |
| OutbackCDX's JSON and XML are written directly | `output=json` | 2.1, 2.2, 1.8 | 1.0, 0.97, 0.96 |
| | XML of 300,000 captures | 2.9, 2.5, 2.8 | 0.89, 1.1, 0.93 |
| A group of posts under 8 MiB trains no model | Posts a second of `captures`, 20 writers | 93, 84, 74 | 101, 83, 86 |
| | 100 writers | 110, 126, 91 | 143, 126, 134 |

The first two leave answers byte for byte as they were, also on 5,000 lines of odd JSON. The third also took the largest node from 57-76 MiB to 45-65. It costs bytes on the wire, which were not compared.
Sixteen nodes already trained no model for a group under 2 MiB, so it does little for them.

## What did not work

- **A new key's neighbours, found in each layer without its edits** (24ff4da5). Edits were an eighth of the profile of the long run below. But µs a key went from 49-59 to 53-59 on URLs, and from 110-121 to 114-139 on CDXJ.
- **Look-ups** have a flat profile: two fifths in the kernel and a seventh in `malloc`, from dozens of callers. Nothing was changed.
- **Appends to many ranges** need [one delta for all of a holder's ranges](appends.md#many-ranges-and-long-runs), which was not built. On 16 nodes, `malloc` and `free` are a fifth of the leader's node, and the rest is flat.

## An hour of appends

`bench.appends --nodes 4 --size 2M --writers 20 --seconds 60 --repeats 60 --rate 200`, before the changes above. Nodes and writers shared two busy cores, so they made 327,000 posts, where the target's rate would make 720,000.
A reader beside them asked random nodes for 119,000 confirmed lines, half of them the newest. It found all, no request failed, and the table was exact at the end.

| Minutes | Posts a second | 99th percentile, s | Files | Largest node, MiB | etcd's file, MiB | A look-up between turns, ms | Median beside appends, ms |
|---|---|---|---|---|---|---|---|
| 1-10 | 96-184 | 0.219-0.444 | 997-1117 | 41-50 | 2-12 | 0.63-1.04 | 4.4-5.4 |
| 11-20 | 74-106 | 0.296-0.613 | 996-1174 | 43-51 | 12-13 | 0.62-0.93 | 4.5-6.6 |
| 21-30 | 79-104 | 0.275-0.653 | 1028-1159 | 44-51 | 13 | 0.5-0.97 | 4.5-5 |
| 31-40 | 75-96 | 0.32-0.678 | 964-1166 | 43-51 | 13 | 0.63-1.12 | 4.3-6.1 |
| 41-50 | 67-84 | 0.343-0.582 | 1024-1347 | 43-52 | 13 | 0.47-0.96 | 4.5-5.7 |
| 51-60 | 71-94 | 0.303-0.669 | 995-1345 | 45-54 | 13 | 0.7-1.33 | 4.1-4.7 |

Memory, files and look-ups are flat. **The cost of a post is not:** it went from 7 ms of CPU on the empty table to about 13 after ten minutes, and 16 to 22 in the last ten.
In a profile of minute 16, two thirds of it was finding each new key's place in every layer. [A later hour](appends.md#an-hour-on-real-machines) found the cause.
