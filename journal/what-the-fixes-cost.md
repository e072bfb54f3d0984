# What the fixes cost in time

0.6.0 (6ed12ac) and the fixes up to 631cb17 ran in turn, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). Every output was checked.

    sudo python3 -m bench.rig --nodes 16 --size 2G --mbit 100 --nights first,appended,rewritten,unchanged

| Night | Seconds to commit, 0.6.0 | With the fixes | CPU seconds, 0.6.0 | With the fixes |
|---|---|---|---|---|
| first | 3.10, 2.98, 3.04 | 2.86, 3.08, 3.07 | 39.7, 38.0, 37.5 | 35.0, 38.5, 37.5 |
| appended | 0.69, 0.79, 0.73 | 0.93, 0.95, 0.93 | 7.4, 9.1, 8.4 | 10.6, 9.6, 10.6 |
| rewritten | 1.05, 1.19, 1.18 | 1.33, 1.34, 1.32 | 12.1, 14.8, 14.0 | 16.0, 15.9, 16.5 |
| unchanged | 0.31, 0.33, 0.33 | 0.68, 0.70, 0.71 | 2.2, 2.3, 2.5 | 3.7, 3.6, 3.9 |

A first night is as before. An appended night takes about a quarter longer, a rewritten one an eighth, and an unchanged one twice as long. The likely causes are that a later night now
[reads both copies of its base](bugs/later-night-commits-unread-damage.md), which grows with the table and the slowness of its disks, and reads its new copies back. The fixes were not timed one by one.
At 1dfd55f, before copies were read back, the three later nights took 0.88, 1.26 and 0.67 s against 0.79, 1.24 and 0.32 (medians). Bytes changed by 1 to 2% on an appended night.

## At the published size

0.6.0 and cd8e699 ran in turn, three times each, on a like machine, with `--kind urls` and `--kind cdx`, and `--size 8G --disk /dev/shm`. The disks are memory, so reading the base costs little.

| Keys | Night | Seconds to commit, 0.6.0 | With the fixes |
|---|---|---|---|
| URLs | first | 8.72, 9.52, 9.19 | 9.27, 9.00, 9.98 |
| | appended | 1.58, 1.64, 1.65 | 1.58, 1.59, 1.77 |
| | rewritten | 2.85, 3.15, 3.15 | 3.18, 3.14, 3.27 |
| | unchanged | 0.38, 0.41, 0.40 | 0.50, 0.53, 0.61 |
| CDX lines | first | 7.61, 7.52, 8.59 | 7.86, 7.85, 7.86 |
| | appended | 1.37, 1.40, 1.61 | 1.60, 1.63, 1.71 |
| | rewritten | 1.88, 1.90, 2.00 | 2.13, 2.27, 2.06 |
| | unchanged | 0.39, 0.39, 0.62 | 0.48, 0.52, 0.52 |

The bytes are the same to three digits. `job wait --mirrored` returns about 0.15 s later after a later night.

Not timed: S3, tmpfs input, `sort`, `verify`, CDX filters, listings of very many files, keys with short prefixes, and nodes of 64 MiB.
