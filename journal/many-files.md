# An appended night on very many files

The goal is at most twice the time of the same keys in one file a node, and 0.5.0 took 2.1 times. These runs are of half the size, with as many files on each node, on a shared machine under a load of about 50:

    python3 -m bench.many_files --nodes 8 --files 500000 --bytes 1e9 --rounds 5 --binary BEFORE --binary AFTER

| Appended night, median (range) of five | Few files, s | Many, s | Ratio | CPU s: few, many |
|---|---|---|---|---|
| Before | 0.81 (0.74 to 0.88) | 1.48 (1.35 to 1.70) | 1.8 | 3.9, 7.8 |
| After | 0.83 (0.74 to 0.93) | 1.28 (1.20 to 1.44) | 1.5 | 3.9, 6.7 |

The first night on many files went from 7.8 to 6.2 s, and from 56 to 41 CPU seconds, in one run each. The three changes were not timed apart.

| Share of the nodes' CPU, before | On | Change |
|---|---|---|
| 19% | Reading the folder, and a `stat` for each file | None. It is what proves a file unchanged |
| 12% | `pread`, which took a 4 KiB page of the history for each file | 16,384 files are looked up at once, in the order of their pages |
| 5% | `open`, of each new file twice | The check after the read is one `statx`. Only a file that differs is opened |
| 2% | Varints in the lists of files | Fixed fields |

Calling `stat` in the order of inodes did not help with a warm cache: 2.8 to 3.0 microseconds a file, against 2.2 to 2.7 in the folder's order. A cold cache was not tried.
Mapping the history was not tried, since its pages would count toward `--memory`.
