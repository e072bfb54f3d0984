# What the fixes since 0.8.0 cost in time

0.8.0 (5bdff834) and the fixes up to aeb9a81d ran in turn, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). The benchmarks generate their input and check their answers.
The fixes were not timed one by one, so the causes named here are only the likely ones.

## Nights, backups and restores

    sudo python3 -m bench.rig --nodes 16 --size SIZE --seed 71 --mbit 100 --nights first,appended,rewritten
    sudo python3 -m bench.backups --nodes 16 --size SIZE --seed 72 --mbit 100 --merges 1

| Size | Step | Seconds, 0.8.0 | With the fixes |
|---|---|---|---|
| 32M | first night | 0.32, 0.30, 0.36 | 0.31, 0.34, 0.37 |
| | appended night | 0.12, 0.12, 0.18 | 0.14, 0.15, 0.14 |
| | rewritten night | 0.17, 0.14, 0.19 | 0.21, 0.18, 0.17 |
| | first backup | 0.13, 0.17, 0.16 | 0.14, 0.19, 0.21 |
| | backup of 1% more | 0.10, 0.13, 0.15 | 0.14, 0.14, 0.14 |
| | restore | 0.15, 0.14, 0.15 | 0.16, 0.15, 0.16 |
| 2G | first night | 2.72, 2.83, 2.79 | 2.89, 2.83, 2.96 |
| | appended night | 0.73, 0.73, 0.73 | 0.78, 0.79, 0.77 |
| | rewritten night | 1.30, 1.45, 1.51 | 1.27, 1.28, 1.39 |
| | first backup | 1.35, 1.58, 1.39 | 1.67, 1.48, 1.54 |
| | backup of 1% more | 0.99, 1.15, 0.98 | 1.08, 1.29, 1.15 |
| | restore | 3.91, 3.46, 2.98 | 3.31, 3.30, 3.22 |

At 2G, a first night takes 4% longer, as it [reads its files back](bugs/own-segment-not-read-back.md), and an appended one 7%, as its lists are [synced](bugs/blackout-and-new-file-fail-job.md).
A backup takes 11 to 16% longer, as it [reads all of its files](bugs/backup-rests-on-rot.md). The place was a local folder, so this understates the cost on S3, where each night now fetches a whole copy of the table.

## Appends

    python3 -m bench.appends --size 64M --writers 1 32 --seconds 3 --repeats 1

| Writers | Posts a second, 0.8.0 | With the fixes |
|---|---|---|
| 1 | 16, 16, 15 | 15, 14, 16 |
| 32 | 319, 282, 300 | 298, 282, 302 |

## CDX requests

    python3 -m bench.cdx_requests CAPTURES

| Captures | Request | Milliseconds, 0.8.0 | With the fixes |
|---|---|---|---|
| 10,000 | look-up | 0.63, 0.72, 0.70 | 0.70, 0.69, 0.71 |
| | filtered scan | 40, 31, 48 | 33, 34, 35 |
| | resumed listing | 48, 61, 67 | 86, 100, 83 |
| | delete of 1 | 54, 71, 73 | 58, 87, 73 |
| | delete of 1,000 | 366, 433, 460 | 858, 826, 838 |
| 1,000,000 | look-up | 0.74, 0.79, 0.68 | 0.58, 0.71, 0.61 |
| | filtered scan | 1,251, 1,367, 1,514 | 1,277, 1,569, 1,372 |
| | resumed listing | 570, 672, 738 | 1,401, 1,805, 1,581 |
| | delete of 1 | 111, 93, 105 | 91, 103, 132 |
| | delete of 1,000 | 505, 500, 444 | 746, 853, 817 |

A listing with resume keys and `resolveRevisits` takes up to 2.4 times as long, as each answer [reads what came before it](bugs/resume-key-drops-resolved-revisits.md).
A large delete takes up to twice as long, as it [looks its lines up twice](bugs/delete-behind-job-leaves-capture.md).

## Look-ups under load

These ran on 35fafc29, which has the [second clock](bugs/frozen-vm-serves-stale-reads.md) and its round trip to another machine.

    prefixsort gen captures --bytes SIZE --shards 4 -o INPUT
    python3 -m bench.lookup_bench INPUT --cases plain --seconds 2

| Size | Figure | 0.8.0 | With the fixes |
|---|---|---|---|
| 8M | `/keys` a second | 46,477, 48,027, 44,010 | 26,337, 25,617, 25,220 |
| | `/cdx` a second | 39,777, 37,911, 42,874 | 25,418, 25,717, 24,893 |
| | Median ms, at 1,000 a second | 0.23, 0.22, 0.22 | 0.32, 0.35, 0.34 |
| 400M | `/keys` a second | 33,364, 28,919, 29,126 | 16,627, 18,897, 19,299 |
| | `/cdx` a second | 33,233, 31,679, 30,880 | 20,122, 22,225, 21,358 |
| | Median ms, at 1,000 a second | 0.23, 0.23, 0.24 | 0.41, 0.38, 0.39 |

A cluster answers 33 to 45% fewer look-ups a second. This is on loopback, so a real network adds its own round trip.

Holders' replies now carry the clock. That was timed only on a machine at a load of 70 to 130, so the table has microseconds of the nodes' CPU for each look-up, and no rates. It had 300M of input, `--nodes 8 --memory 128M --seconds 3`, and one more run with `zipf=0`.

| Traffic | 0.8.0 | A call for each batch | The clock in replies |
|---|---|---|---|
| Even, `/keys` | 251, 243 | 354, 326 | 256, 266 |
| Zipf's law, `/keys` | 187, 168 | 311, 287 | 251, 239 |
| Zipf's law, `/cdx` | 205, 197 | 325, 288 | 304, 262 |

So a look-up that calls a holder costs about what it did. One that a node answers from its own copy or its popular pages still needs a round trip after it has come, since nothing else can show that the machine has stood still. With 8M on four nodes, `/keys` took 108 to 126 in 0.8.0, 163 to 197 with a call for each batch, and 151 to 164 now.

## The later fixes

The same method, on new input. The first run of 0.8.0 in the first table was short of CPU on its host.

Look-ups, CDX requests and appends ran on 5c2b46d2, by the commands above.

| Figure | Size | 0.8.0 | With the fixes |
|---|---|---|---|
| `/keys` a second | 8M | 34,028, 48,286, 51,050 | 38,460, 29,176, 27,107 |
| | 400M | 20,152, 32,750, 28,737 | 29,222, 28,167, 25,720 |
| `/cdx` a second | 8M | 39,729, 44,385, 39,611 | 33,785, 28,855, 27,858 |
| | 400M | 19,454, 29,796, 27,802 | 28,552, 24,461, 24,995 |
| Median ms, at 1,000 a second | 8M | 0.23, 0.21, 0.26 | 0.33, 0.39, 0.40 |
| | 400M | 0.44, 0.22, 0.26 | 0.37, 0.39, 0.42 |
| Resumed listing, ms | 10,000 | 65, 54, 52 | 74, 107, 80 |
| | 1,000,000 | 689, 625, 672 | 1,525, 1,719, 2,016 |
| Delete of 1,000, ms | 10,000 | 537, 391, 433 | 111, 106, 104 |
| | 1,000,000 | 566, 574, 554 | 135, 166, 186 |
| Posts a second, one writer | 64M | 18, 16, 17 | 17, 16, 15 |
| 32 writers | 64M | 297, 297, 285 | 312, 291, 296 |

By the medians, a cluster now answers 27 to 40% fewer look-ups a second on the small table, and 2 to 10% fewer on the large one. A resumed listing takes up to 2.6 times as long, and a large delete under a third as long.

Backups and many files ran on 25896969.

    sudo python3 -m bench.backups --nodes 16 --size SIZE --seed 83 --mbit 100 --merges 1
    python3 -m bench.many_files --files N --bytes N000 --shared --nodes 8 --rounds 2

| Step | Size | Seconds, 0.8.0 | With the fixes |
|---|---|---|---|
| First backup | 32M | 0.11, 0.15, 0.17 | 0.22, 0.15, 0.27 |
| | 1G | 0.63, 0.97, 1.07 | 1.05, 1.17, 1.18 |
| Backup of 1% more | 32M | 0.19, 0.16, 0.13 | 0.16, 0.15, 0.15 |
| | 1G | 0.35, 0.82, 0.78 | 0.88, 0.93, 0.99 |
| Restore | 32M | 0.13, 0.15, 0.14 | 0.17, 0.14, 0.15 |
| | 1G | 1.57, 1.79, 1.98 | 1.65, 1.74, 1.70 |
| Appended night on `--shared` files | 2,000 | 0.11, 0.12, 0.11 | 0.11, 0.11, 0.13 |
| | 50,000 | 0.73, 0.67, 0.63 | 0.75, 0.64, 0.83 |

A backup of 1G takes a fifth longer, and a night on 50,000 files about a tenth, which is within the runs' spread.

## Release 0.9.0

The same method, on new input. Nights ran on 5af9cf2d with `--seed 91`, and the rest on 28920eb7, backups with `--seed 93`. The last run of the second was short of CPU on its host.

| Figure | Size | 0.8.0 | With the fixes |
|---|---|---|---|
| First night, s | 32M | 0.32, 0.32, 0.33 | 0.36, 0.38, 0.30 |
| | 2G | 3.07, 2.95, 2.77 | 3.11, 2.86, 2.69 |
| Appended night, s | 32M | 0.12, 0.11, 0.11 | 0.14, 0.18, 0.17 |
| | 2G | 0.70, 0.75, 0.64 | 0.70, 0.76, 0.79 |
| Rewritten night, s | 32M | 0.14, 0.19, 0.14 | 0.22, 0.16, 0.20 |
| | 2G | 1.43, 1.38, 1.16 | 1.32, 1.36, 1.21 |
| `/keys` a second | 8M | 54,455, 47,021, 49,845 | 29,986, 33,395, 31,604 |
| | 400M | 36,068, 27,813, 36,117 | 25,555, 23,983, 13,902 |
| `/cdx` a second | 8M | 47,073, 40,022, 42,045 | 25,542, 32,868, 31,143 |
| | 400M | 30,846, 28,288, 33,377 | 25,867, 22,675, 15,596 |
| Median ms, at 1,000 a second | 8M | 0.18, 0.19, 0.19 | 0.37, 0.33, 0.38 |
| | 400M | 0.25, 0.25, 0.24 | 0.42, 0.35, 0.49 |
| Posts a second, one writer | 8M | 23, 16, 19 | 18, 19, 14 |
| | 256M | 15, 15, 15 | 14, 15, 14 |
| 32 writers | 8M | 284, 266, 289 | 263, 279, 158 |
| | 256M | 245, 255, 282 | 261, 265, 243 |
| Backup of 1% more, s | 32M | 0.22, 0.15, 0.12 | 0.14, 0.16, 0.21 |
| | 1G | 0.79, 0.34, 0.69 | 0.92, 0.85, 0.84 |
| Restore, s | 32M | 0.16, 0.17, 0.18 | 0.18, 0.15, 0.18 |
| | 1G | 1.55, 1.48, 1.61 | 1.67, 1.77, 1.50 |

By the medians, a cluster answers 26 to 37% fewer look-ups a second. A small night takes 40 to 60 ms longer, a large appended one 9% longer, and a backup of 1G 23% longer. Appends change by under a tenth.

## Not timed

S3, `verify`, repairs, moves, changes of the cluster, `--local` nights with many files, new files on NFS or FUSE (which are read twice), posts to `/outback` with a token that may write, `takedown add`, `ls`, `cat`, exports, and the rewriting of ranges that have lost keys.
