# Sorting on one machine

The same sorter feeds a node's runs and `prefixsort sort`. In a cluster job the network idles until the runs
exist, so one core's speed from text to runs matters most. All figures are from a 32-core AMD EPYC virtual
machine (AVX-512) shared with other builds and tests, where one and the same run varied by up to 2x. Only
ratios taken side by side mean much. Inputs are 125 MB shards of the synthetic workloads, and 45 MB of
shuffled real URLs (end-of-term/eot2024, Apache-2.0).

## The sorter

Each key has a 16-byte record: offset, length and a cached 8-byte word. A group is sorted by its words,
neighbouring words give the LCPs, and ties are marked in place and refined from left to right, with no stack.
MB/s on one core, and the ratio to ips4o (which gives no LCPs) in the same run:

| Words sorted by | `urls` | `cdx` | `tails` | `skew` | `deep` | `stems` | real |
|---|---|---|---|---|---|---|---|
| `std::sort` (951bf70, "Add the key file, the loser tree and the run writer") | 456, 1.06 | 1,861, 1.20 | 1,363, 0.97 | 661, 0.87 | 4,347, 2.29 | 16,902, 1.18 | 295, 1.40 |
| **vqsort, counting for 32 keys or fewer, pairs directly, prefetch across groups** | 845, 2.05 | 3,831, 2.06 | 2,973, 1.98 | 1,278, 1.59 | 8,949, 4.37 | 25,336, 1.65 | 653, 2.14 |

- Debian has no static Highway library, so only its headers are used, and the instruction set is chosen by hand.
- The model tests caught two bugs that the benchmark's data did not. vqsort 1.0.3 mixes up its padding with
  key-value pairs whose key is all ones, which lost keys with eight 0xFF bytes; those are now set aside first.
  And zero padding looks like NUL, which gave wrong LCPs when such keys were put in order too late.
- About a third of the time is waiting for the text of tied keys. Prefetching 16, 32 or 64 keys ahead, 7 to 63
  bytes further, and again after large groups all fell within the noise, so the simplest stayed.

## LZ4 in runs

The profile of `write_runs` showed LZ4 at 45% on `urls`: front coding has already taken what LZ4 finds easily.
MB/s from text to runs, and their size over the input (the first row is from an earlier run):

| | `urls` | `cdx` | real |
|---|---|---|---|
| LZ4 always (until 93ec9d7, "Leave blocks plain where LZ4 saves under a third") | 255, 0.56 | 536, 0.41 | 396, 0.16 |
| plain | 469, 0.73 | 584, 0.96 | 441, 0.29 |
| **LZ4 where it saves a third** | 435, 0.72 | 353, 0.41 | 396, 0.21 |

On `cdx` the first and last rows do the same work, so their gap is the machine's noise. By arithmetic, LZ4 on
`urls` would win again only on a disk slower than about 190 MB/s. The scratch runs of `prefixsort sort` are plain.

## A node's runs, second pass

`build/runs_bench` on 500 MB, CPU ns for each byte of input, old and new side by side. The second figure of a pair is
from a machine with four times as much work as cores.

| | `urls`, before | after | `cdx`, before | after |
|---|---|---|---|---|
| Text to runs | 1.94, 2.40 | 1.69, 2.33 | 1.83, 2.32 | 1.46, 1.93 |
| Reading slices of 200 KB | 1.15, 1.42 | 0.81, 1.04 | 1.06, 1.40 | 0.71, 0.91 |
| Merging into a segment | 3.21, 4.02 | 2.41, 3.05 | 2.74, 3.56 | 2.01, 2.73 |

- Finding lines with vectors and hashing them while they are in the cache gained almost nothing alone: the cache
  misses moved to the front coder. Front-coding 16 keys behind the sort took that step from 14% to 8% of the time.
  Prefetching 64 keys ahead into the second cache took 16% off the loads of words.
- What is left on `urls` is waiting for memory, and the kernel's copies and pages, about a third. On this virtual
  machine a page that the host has taken back costs 2 to 3 ns a byte, so a first sort takes up to twice as long.
- One run instead of six halves the cost of reading slices (0.49), but its fresh pages took the sort to 3.0 to 4.6.
  Six stayed. Blocks of 16 KiB and remembering the top of the search gave half of that gain; 8 KiB gave no more.
- Segments: zstd level 1 took 2.05 ns for 0.341 of `urls`. Level -3 with coded literals and a small table takes 1.35
  for 0.360; on `cdx` 0.270 became 0.282, and on real file paths 0.068 became 0.075. Level -1000, nearly Huffman
  alone, takes 0.66 for 0.407 of `urls`, but leaves 0.66 of `cdx`. LZ4 runs with acceleration 4; with the
  smaller blocks, runs of `cdx` grew from 0.405 to 0.453.
- Wrong guess: trying LZ4 ever more rarely where it does not pay. It saved 3%, but samples weigh blocks by stored size, and
  a test of skew showed one node receiving 1.7 times the mean. It is in "Sort into runs and read them back with less
  work" (9be32db).
- Wrong guess: `POSIX_FADV_WILLNEED` to fetch ahead (the same commit). For 500 MB it made 500 to 3,400 requests against
  124 for plain reads, and took 0.3 s of CPU against 0.07. A thread now really reads ahead, and only once the process has
  touched a disk. This machine's disk is too fast to show a gain: 0.86 to 0.92 s with it, 0.91 to 2.07 s without.

## The loser tree

A node first held the loser and its LCP, and read both keys whenever LCPs were equal (until afdda25, "Decide
most matches of the loser tree by one comparison of numbers"). Packing the LCP, the next byte and the source
into one number makes most matches a min and a max. Nanoseconds a key, reading and decoding included:

| Files merged | `urls`: 6 | 15 | 120 | real: 6 | 15 | 43 |
|---|---|---|---|---|---|---|
| LCP alone | 112 | 133 | 264 | 80 | 109 | 154 |
| **LCP and next byte** | 87 | 99 | 228 | 60 | 74 | 118 |

## Writing the output

With sorting spread over 12 cores, the kernel's write path is the limit. Seconds to write 2 GiB from memory
into a new file, two runs each:

| | ext4 | tmpfs |
|---|---|---|
| one thread, `pwrite` | 1.39, 0.58 | 5.24, 1.22 |
| 12 threads, `pwrite` | 1.38, 0.66 | 1.23, 1.97 |
| 12 threads, mapped | 0.98, 1.17 | 0.78, 0.79 |
| 12 threads, mapped with huge pages | 0.66, 0.72 | **0.69, 0.73** |
| the same after `fallocate` | **0.29, 0.21** | 2.44, 2.35 |

So the draft is mapped, and allocated ahead except on tmpfs. `MADV_POPULATE_WRITE` turns a full disk into an
error instead of SIGBUS. The same figures ruled out `memfd` for runs in memory, which would have needed no
new code: they lie in anonymous huge pages behind the key file's `Medium` instead.

The first version made a mapping for each 2 MiB, and each one waited for every other thread's page faults.
A few long mappings took 2 GB of `deep` from 1.01 to 1.55 s down to 0.61 s, and `urls` from 1.27 to 1.68 s down
to 1.02 to 1.26 s (three runs each, alternately).

## The parallel merge

- Each range first searched each run's whole index. With 2 GB in 200 MiB that was millions of tiny reads:
  8.0 to 11.1 s of system time. The planner already knows the blocks, and passing them on left 4.3 to 4.9 s.
- Wrong guess: that giving merged scratch space back range by range would let the output reuse warm pages.
  It took 1.06 and 1.07 s against 1.04 to 1.28 s in memory, and 1.22 to 2.21 s against 1.25 to 1.48 s when
  spilling, and it raced with readers of the index. It is in a59de3b, "Seek from the planner's hints, and try
  giving back merged scratch space".
- Wrong guess: that mid-sized inputs would gain from smaller, reused chunks and ranges. On 125 MB of `urls`
  that took 0.13 to 0.18 s against 0.12 s, so the constants stayed.
- One thread first wrote all copies of a hot key, and `skew` was only 1.2 times as fast as in DuckDB. Now one
  buffer of copies is written many times over, by all threads: 0.76 to 1.12 s against 1.35 to 4.48 s.
- The test that kills the sort found an empty scratch file, made and not yet unlinked. They now never have a name.

## Memory

The budget reserves for keys of 1 MiB in every buffer, since the next line may be one. Even so, such keys took
a 48 MiB limit to 49 MiB, because the allocator kept freed buffers resident. Merges now trim the heap when keys
are long, and the reserve is larger. The price is that ordinary keys use about two thirds of a 200 MiB limit.

## Against DuckDB, GNU sort and ips4o (0.3.0)

These were measured on an otherwise idle 32-core AMD EPYC virtual machine, on a shared host. Compare only within a row.

    bench/sort_bench.py --duckdb PATH --scratch /dev/shm [--memory-mib N] FILE_OR_FOLDER...

It runs the three sorters alternately, three times, pinned to 12 cores, and compares every output with GNU sort's.
Input, output and scratch files were all memory-backed. Memory is 16 GiB unless stated. Seconds, as median (range):

| Input | prefixsort | DuckDB 1.5.1 | GNU sort 9.1 |
|---|---|---|---|
| synthetic URLs, 2 GB, on a slower day | 1.68 (1.66-1.77) | 7.05 (6.84-7.48), 4.2x | 21.1 (20.8-21.5), 12.5x |
| synthetic URLs, 2 GB in 190 MiB, 0.1.0 | 1.38 (1.36-1.38) | out of memory | 15.3 (15.0-15.3), 11.1x |
| CDX lines, 2 GB, 0.1.0 | 1.19 (1.13-1.22) | 4.10 (3.90-4.25), 3.4x | 6.32 (6.30-6.39), 5.3x |
| random tails, 2 GB, 0.1.0 | 1.09 (1.09-1.27) | 4.38 (4.17-4.40), 4.0x | 7.39 (7.39-7.58), 6.7x |
| half one hot key, 2 GB, 0.1.0 | 0.872 (0.871-0.873) | 4.09 (4.09-4.36), 4.7x | 8.39 (8.34-8.73), 9.6x |
| 64 shared prefixes of 4 KB, 2 GB, 0.1.0 | 0.762 (0.735-0.797) | 5.51 (5.50-5.73), 7.2x | 4.60 (4.55-4.80), 6.0x |
| 100,000 prefixes of 4 KB, 2 GB, 0.1.0 | 1.04 (1.00-1.09) | 5.06 (5.01-5.09), 4.9x | 4.03 (3.95-4.12), 3.9x |
| synthetic URLs, 125 MB, 0.2.0 | 0.135 (0.104-0.144) | 0.468 (0.457-0.522), 3.5x | 0.511 (0.483-0.604), 3.8x |
| real URLs, shuffled, 45 MB, 0.1.0 | 0.051 (0.051-0.052) | 0.300 (0.278-0.302), 5.8x | 0.236 (0.225-0.258), 4.6x |
| synthetic URLs, 10 MB, that day | 0.036 (0.021-0.043) | 0.219 (0.183-0.238), 6.1x | 0.087 (0.064-0.106), 2.4x |
| synthetic URLs, 1 MB, that day | 0.0065 (0.0050-0.0098) | 0.067 (0.056-0.072), 10.3x | 0.0053 (0.0051-0.0069), 0.8x |
| synthetic URLs, 60 KB, that day | 0.0042 (0.0035-0.0051) | 0.059 (0.053-0.068), 14.0x | 0.0022 (0.0018-0.0025), 0.5x |

The goal of four times DuckDB on 2 GB of URLs is met. So is twice the best peer from 100 MB to ten times the
memory, though only URLs were timed at those two ends. The goal of being level with GNU sort on small inputs is
missed at 1 MB and below, by 1 to 2 ms. Rows marked 0.1.0 or 0.2.0 are of that release, and the last three had nine rounds.
On a machine with a load of 75 to 100, writing to ext4, the lead over
DuckDB on 2 GB of URLs was 3.6x.

    build/local_sort_bench SCRATCH_FOLDER FILE...

This times one core on lines already in memory, beside ips4o, which gives no LCPs. The goal, twice ips4o on URLs
and behind it on nothing, is met. The last column is what a node does before it can send: read, sort, add up,
front-code, pack with the fast codec and write, without the sync. MB/s, as median (range) of five:

| Input, 125 MB | Sort with LCPs | ips4o | Ratio | Text to runs |
|---|---|---|---|---|
| synthetic URLs | 1,281 (1,277-1,290) | 525 (522-525) | 2.44 | 571 (467-587) |
| CDX lines | 5,987 (5,885-6,053) | 2,087 (2,060-2,136) | 2.87 | 632 (625-644) |
| random tails | 4,159 (4,122-4,179) | 1,622 (1,584-1,661) | 2.56 | 871 (818-881) |
| half one hot key | 1,732 (1,714-1,748) | 881 (864-885) | 1.97 | 834 (803-839) |
| 64 shared prefixes of 4 KB | 9,977 (9,716-10,029) | 2,199 (2,117-2,275) | 4.54 | 2,269 (2,023-2,273) |
| 100,000 prefixes of 4 KB | 28,981 (28,215-29,181) | 16,098 (15,740-16,456) | 1.80 | 1,167 (1,054-1,170) |
| real URLs, shuffled (45 MB) | 871 (864-876) | 352 (349-355) | 2.47 | 539 (537-544) |

The real URLs are a selection from end-of-term/eot2024 (Apache-2.0).

## The design that resulted

1. Each thread reads a chunk of about 24 MiB, sorts it by cached 8-byte words with vector instructions
   (AVX-512 or AVX2, chosen at run time), and front-codes it into a run: a [key file](../docs/formats.md) in memory,
   or on disk once memory is full. A repeated line is held once, with a count.
2. The first keys of the runs' blocks cut the key space into ranges of a few MiB. Each thread merges one
   range at a time in an LCP loser tree, takes the next place in the output, and writes there.

Input of under 16 MiB is sorted by one thread, with no runs. If there are too many runs for the memory, some are
merged first. `-m` streams on one thread with no scratch space, unless it has more files than memory
(3.25 MiB each) or descriptors allow.
