# What a node's local sort spends its time on

On a later night few bytes move, so sorting the input is most of the time to commit.

`build/write_runs_bench` sorts 500 MB on one core, from the page cache into runs on ext4, without the sync. The machine was a
32-core AMD EPYC virtual machine under a load of 25 to 90, and one and the same run varied by half.

## The passes

CPU ns for each byte of input, from `perf` over seven rounds at a load near 90. At a load near 25 the totals were 1.4 to 1.6 and 0.9.

| Pass | `urls` | `captures` (long CDXJ) | Floor |
|---|---|---|---|
| Kernel: reading, fresh pages, writing | 0.53 | 0.59 | 0.27 and 0.45: the same reads and writes alone |
| Finding line ends | 0.08 | 0.07 | |
| Finding headers, with `--skip-cdx-header` | 0.05 | 0.06 | |
| Digest of keys, checksums of blocks | 0.16 | 0.12 | |
| Sorting | 1.30 | 0.45 | |
| Front coding, and trials of LZ4 | 0.33 | 0.17 | |
| **All**, by the clock | 2.34 | 1.47 | 0.85 and 0.87 of that, with chunks of 10 MB |

Chunks of 10 MB spare most cache misses and fresh pages, but make 48 runs. That they gain only 15% shows what is left: the sort's own
instructions and mispredictions, and the kernel's copies. Copying keys into buckets that fit the cache could win no more than
that, less its own copy, so it was not built. A large gain must come from not sorting, as when files are recognised.

## What was tried

Each variant shared one core with the unchanged program, at the same time. The figure is the median ratio of their CPU times, of 9 to 30
pairs. The unchanged program against itself gave 1.00 and 0.96. All are in the commit "Try eight ways to make the local sort cheaper".

| Variant | `urls` | `captures` | Kept |
|---|---|---|---|
| **Allocate a run's disk blocks 4 MiB ahead** | 0.98, 0.96 | 0.93, 0.93, 0.93 | Yes. ext4 reserved them one by one; about 0.1 ns less in the kernel |
| Allocate just the blocks of each write | 0.98 | 0.96 | No |
| Read in steps of 128 KiB, to scan in the second cache | 1.01 | 1.01 | No |
| Write 1 MiB at a time, not 256 KiB | 1.04 | 1.02 | No |
| Prefetch into the second cache | 1.03 | 0.99 | No |
| Hash with AVX-512 | | 1.00 | No |
| 12 runs, not 6 | 0.91 | 0.96 | No: each later read of a slice would merge twice as many ([local-sort.md](local-sort.md)) |
| Small pages only | 1.31 | 1.01 | No |
| Huge pages however slow they are to get | 0.99, 1.00 | 1.01 | No |
| Give up huge pages when they are slow on average, not at the first slow one | 1.00, 0.99 | 1.00 | No |

**Wrong guess:** since small pages cost `urls` so much, that giving up huge ones after a single slow page was too hasty.
The kernel took back what the sort gained.

Finding headers is the one pass that was added. It runs only for `--skip-cdx-header` and for loading a dataset.
