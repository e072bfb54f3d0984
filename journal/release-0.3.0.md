# The figures of release 0.3.0

![Seconds to sort 8 GB on 16 nodes with 100 Mbit/s links, beside release 0.2.0 and Spark](release-0.3.0.svg)

## Goals

| Goal | Result |
|---|---|
| On 100 Mbit/s links, commit within 1.3 times the floor's time | **Met** on URLs and CDX lines |
| There, take half of Spark's time | **Met**, at 0.40 on URLs and 0.46 on CDX lines |
| On 1,000 machines at 100 Mbit/s, commit 3 TB in 180 s | **Met** on 993 machines, in 138 s. **Missed** on all 1,000, in 192 s, as seven had broken links |
| Send at most 0.38 N of URLs, 0.29 N of CDX lines and 0.71 N of random tails | **Met** |
| With 100 MB a node or more, send at most 1.15 times the floor plus the order, or 0.02 N | **Met** on the six kinds tried |
| Use half the sorting bytes of MPI prefix doubling | **Met** |
| With no cap, sort 2 times DuckDB's bytes a core-second, and 3.5 times with `--optimize cpu` | **Met** here, at 2.4 and 3.9. The second has also been **missed**: see [below](#with-no-cap) |
| Commit 1 MB on 16 idle nodes in 0.3 s | **Met** |
| `cat` 600 MB/s a core | **Met** for the client alone. **Missed** when the nodes' CPU is counted |
| Look a prefix up in 5 ms at the 99th percentile | **Met** over HTTP in two rounds of three. **Missed** by `cat --prefix` |
| Goals for `prefixsort sort` and the one-core sort | **Met**, except at 1 MB and below: see [local-sort.md](local-sort.md#against-duckdb-gnu-sort-and-ips4o-030) |

## Method

Unless a section says otherwise, figures are from one otherwise idle virtual machine: AMD EPYC, 32 cores, 125 GB.
Its host is shared, and its speed moves by up to a factor of two from day to day, so compare only within a table.
Each node has a network namespace, one core, 1 GiB, TLS and a memory-backed disk, so a sync costs nothing
([benchmarks.md](../docs/benchmarks.md)). Input was in the page cache. Contenders ran in turns, and every output was checked.
Times are seconds, as median (range) of three runs, at commit 4bb5ee0.

**N** is the input's size and **D** the sum of its distinguishing prefixes. The **floor** is each node's input
sorted, front-coded, packed with zstd level 1 and sent once. It is a yardstick, not a bound: the text model packs
tighter. **0.2.0** is the previous release.

The synthetic keys come from a generator outside this project; `prefixsort gen` writes similar ones. Tuning used the
same kinds of keys, with other seeds. The real URLs are a selection from end-of-term/eot2024 (Apache-2.0), shuffled.

## 8 GB on 16 nodes at 100 Mbit/s

    sudo python3 -m bench.rig --input DIR --disk /dev/shm --repeats 3 --spark ENV/bin \
        --binary build/prefixsort --binary RELEASE --json FILE       # bench/performance_chart.py draws it

| | Commit | Over the floor's time | Total to commit | Sort bytes | Mirror | Mirrored at |
|---|---|---|---|---|---|---|
| **URLs**: the floor | 14.5 | | 2,774 MB | | | |
| prefixsort | **14.8** (14.7-15.8) | 1.02 | 2,082 MB | 663 MB | 1,975 MB | 29.3 (29.2-30.7) |
| 0.2.0 | 17.0 (16.9-17.0) | 1.17 | 2,355 MB | 840 MB | 1,903 MB | 31.1 (30.9-32.1) |
| Spark 4.1.2 | 36.9 (36.8-39.9) | 2.54 | 3,596 MB | | none | |
| **CDX lines**: the floor | 10.8 | | 2,071 MB | | | |
| prefixsort | **9.5** (9.3-10.3) | 0.88 | 1,217 MB | 257 MB | 1,376 MB | 20.1 (20.0-20.7) |
| 0.2.0 | 12.2 (12.1-12.3) | 1.13 | 1,639 MB | 320 MB | 1,342 MB | 22.7 (22.4-22.7) |
| Spark 4.1.2 | 20.8 (20.1-23.0) | 1.92 | 2,281 MB | | none | |

Links idle for about a second and a half, while nodes sort, and then run at 80 to 88 Mbit/s. On URLs the cores were
nearly full, so not every reply got the text model. A faster core sends less: on a better day 0.2.0 took 12.2 s and 9.5 s,
Spark 27.7 s and 18.2 s, and the first release 13.4 s and 11.6 s. The *baseline*, the first commit that ran a job (b1693b6), took 17.8 s
on URLs beside Spark's 28.6 s: 0.62 of Spark's time, where this release takes 0.40.

**Spark keeps no second copy**, syncs nothing and encrypts nothing, and no time is added for that. Its bytes are
the kernel's count, with segments sent again. prefixsort's table is on two machines at commit, and the mirror then
makes a second whole copy in the background ([durability.md](../docs/durability.md)).

## Real machines

Virtual machines with one core and 4 GiB, links capped at 100 Mbit/s each way, and TLS on. Their traffic goes
through tunnels that use the same core, and their processors differ by up to a factor of two. Each row is one run, at commit
d665fa9 for 140 machines or more, and at e196508 below that.

    prefixsort cluster init --dir DIR --hosts HOSTS --memory 2G --threads 1 --input-root /data
    prefixsort node --cluster DIR/cluster.json --name NAME       # on each host
    prefixsort submit urls --local '/data/*' --mirror never

| Machines | Input | Seconds | Total to commit | Sort bytes |
|---|---|---|---|---|
| 1,000, seven of them with broken links | 3 TB: 30.2 billion URLs | 192 | 758 GB, 0.253 N | 720 GB, 0.47 D |
| The other 993 | 3 TB: 30.2 billion URLs | **138** | 733 GB, 0.244 N | 695 GB, 0.46 D |
| 140 | 420 GB of URLs | 84 | 92 GB, 0.218 N | 87 GB, 0.42 D |
| 98 | 147 GB of CDX lines | 32 | 23 GB, 0.154 N | 5.9 GB, 0.41 D |
| 99 | 30 GB, half one hot key | 7.0 | 3.7 GB, 0.125 N | 3.6 GB, 0.17 D |
| 99 | 10 GB with 100,000 prefixes of 4 KB | 9.4 | 6.8 GB, 0.682 N | 6.7 GB, 0.68 D |

Except for the CDX lines, every part was read back by a separate program: count, digest, order and D all agreed. On the hot
key, no node received over 1.26 times the mean. The mirror was run only on 98 machines: 98 GB of URLs took 45 s with
`--mirror before-commit`, and 0.43 N in all. [journal/three-terabytes.md](three-terabytes.md) has the runs
with faults, and those of earlier releases.

## Bytes

    sudo python3 -m bench.rig --input DIR --disk /dev/shm --mbit 20     # thin
    sudo python3 -m bench.rig --input DIR --disk /dev/shm --mbit 0      # uncapped

16 nodes, 2 GB, default settings, one run each, with up to five rigs at once on cores of their own. Packing
adapts: with idle cores everything gets the text model, and on saturated cores little does. So cells give
**thin links / uncapped**. Thin is 20 Mbit/s, or 10 for the hot key and the 64 prefixes, and 2 for real URLs.

| Keys | D / N | Floor / N | Total to commit / N | Goal | Sort bytes / D | Goal | Mirror / N |
|---|---|---|---|---|---|---|---|
| URLs | 0.41 | 0.364 | 0.243 / 0.327 | 0.38, met | 0.20 / 0.26 | 0.41, met | 0.207 / 0.431 |
| CDX lines | 0.08 | 0.265 | 0.159 / 0.157 | 0.29, met | 0.48 / 0.45 | 0.62, met | 0.137 / 0.289 |
| Random tails, uncapped | 0.09 | 0.692 | 0.700 | 0.71, met | 0.35 | 0.39, met | 0.716 |
| Half one hot key | 0.70 | 0.187 | 0.126 / 0.168 | 0.215, met | 0.06 / 0.08 | | 0.108 / 0.221 |
| 64 prefixes of 4 KB | 0.99 | 0.004 | 0.006 / 0.006 | 0.02, met | 0.006 / 0.006 | | 0.006 / 0.008 |
| 100,000 prefixes of 4 KB, uncapped | 0.99 | 0.647 | 0.652 | 0.744, met | 0.61 | | 0.168 |
| Real URLs, 45 MB | 0.90 | 0.131 | 0.127 / 0.125 | | 0.13 / 0.12 | | 0.086 / 0.087 |

The total includes the sort bytes. The goals for sort bytes are half of figures given for MPI prefix doubling,
which was not run here.

## Other links

200 MB of URLs on 16 nodes that share six cores. The job sends 0.27 to 0.29 N to commit, of which 0.10 to 0.12 N is
sort bytes. The mirror adds 0.26 N, or 0.40 N behind the uplink.

| Links | Add to `bench.rig` | Floor's time | Commit | Over the floor's time | Mirrored at |
|---|---|---|---|---|---|
| 10 Mbit/s | `--mbit 10` | 4.1 | 4.3 (4.2-4.4) | 1.03 | 8.1 (8.0-8.6) |
| The same, 20 ms round trip | `--mbit 10 --round-trip-ms 20` | 4.1 | 5.3 (5.3-5.4) | 1.28 | 9.2 (9.1-9.2) |
| 100 Mbit/s, two switches on a 20 Mbit/s uplink | `--uplink-mbit 20` | 8.2 | 6.9 (6.8-7.1) | 0.84 | 7.9 (7.7-8.0) |

## With no cap

    sudo python3 -m bench.rig --input DIR --disk /dev/shm --mbit 0 --mirror never --optimize cpu

2 GB of URLs. DuckDB ran after the first pair and before the second, from cached files to a file in memory, with
`bench/sort_bench.py`.

| | Cores | Time | MB a core-second | Over DuckDB | Total to commit | Sort bytes |
|---|---|---|---|---|---|---|
| `--optimize cpu` | 16 | **1.37** (1.31-1.39) | 91 | 3.9 | 0.56 N | 0.51 N |
| the same, 0.2.0 | 16 | 1.92 (1.84-1.95) | 65 | 2.8 | 0.54 N | 0.48 N |
| default | 16 | **2.21** (2.20-2.25) | 57 | 2.4 | 0.33 N | 0.11 N |
| the same, 0.2.0 | 16 | 3.07 (3.03-3.16) | 41 | 1.7 | 0.36 N | 0.13 N |
| DuckDB 1.5.1 | 12 | 7.05 (6.84-7.48) | 24 | | | |

A slow host seems to cost DuckDB more than it costs prefixsort. A few commits before, while DuckDB was faster, the ratios were 2.9 and 2.0.
[journal/busy-cores.md](busy-cores.md) has what was tried.

## A small job

1 MB of URLs on 16 fresh nodes at 100 Mbit/s commits in 0.09 s (0.09-0.10), as it does with 0.2.0.

## Reads

    bench/read_bench.py DIR

2 GB of URLs, 16 nodes on loopback without TLS, three rounds.

| `cat` on one core, in MB/s | By wall time | By its CPU time | By its and the nodes' CPU time |
|---|---|---|---|
| to `/dev/null` | 714 (700-737) | 977 (975-985) | 569 (379-580) |
| to a file in memory | 510 (467-565) | 627 (609-695) | 406 (392-437) |

| Prefix look-up in ms, 1,000 a round | Median | 99th percentile |
|---|---|---|
| over [HTTP](../docs/http.md), on an open connection | 1.8 (1.7-2.9) | 3.1 (2.5-6.6) |
| `cat --prefix`, a new process each | 9.1 (9.1-9.5) | 16.1 (14.6-16.3) |

In a later pair of runs, 0.2.0 was about level, and a little quicker over HTTP: a median of 1.6 ms against 2.1.

## Many nodes on one machine

![Growth with the number of nodes](scale.svg)

    python3 -m bench.scale --nodes 16 64 256 1000 --disk /dev/shm

Processes of 64 MiB with 10 MB of URLs each, on loopback without TLS, one run each. 1,000 of them were ready in 4.4 s and
committed 10 GB in 15.9 s, with 2.1 GB on the wire, of which 2.0 GB were sort bytes. The byte bound paid for only 126 ranges, so most
nodes owned none. With 4 GB of keys that share 4 KB prefixes, no node took in over 117 kB of samples, and the coordinator used at most
0.32 CPU seconds. [journal/thousand-nodes.md](thousand-nodes.md) has those runs, and slower ones on overloaded cores.

## Where it loses

- **With a thousand machines**, the job waits for the slowest sort, and tunnels and handshakes take much of each core. The same 3 GB
  a node took 1.6 times as long as on 140. A machine with broken links stops every owner that cannot reach it.
- **With the mirror counted**, a job sends about as much as Spark's single copy on thin links, an eighth more at 100 Mbit/s, and
  half as much again with no cap. If the spread copy is enough, use `--mirror never`.
- **Tiny jobs** send more than the floor: about 1.3 times for 1 MB on 16 nodes.
- **Keys that pack to very little** take longer than their bytes would: 2.4 times the floor's time for the real URLs at 2 Mbit/s,
  and 8 times for the 64 prefixes at 10 Mbit/s.
- **Keys that a model cannot learn**, such as random tails, gain nothing over the floor.
- **On one machine**, `prefixsort sort` needs fewer cores than a cluster, and at 1 MB and below GNU sort is faster still.
