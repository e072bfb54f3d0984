# A first night's CPU and disk traffic

## The problem

At [full size](where-the-time-goes.md) a core is busy for 111 s where the links need 84, and a machine reads 2.4 times its input from disk and writes 1.25 times.
The aims were 0.8 of release 0.9.0's CPU to commit on URLs, 0.6 on CDXJ lines, less time than ClickHouse on four cores, and a job that slow disks hardly delay.

**The aims are missed.** On recent Intel cores URLs take 0.89 of the CPU and CDXJ lines 0.95. On AMD's Zen 3 nothing has changed. Slow disks cost less than they did, and joined sorted files no longer take a dear route.

Two machines were used. *Intel* is Emerald Rapids, shared with two to four busy threads a core, and has no hardware counters. *AMD* is a Zen 3, with only AVX2, that ran nothing else.
Builds ran in turns, and figures are medians (ranges). Answers were checked in every run on the rig, and in the first turn of other whole jobs.

## Results

| CPU s a GB to commit, 8 one-core nodes | 0.9.0 | Now | Bytes / N |
|---|---|---|---|
| Intel, `urls`, 500 MB and 550M of memory each; five turns | 12.3 (11.7-12.8) | **11.0** (10.4-11.4) | 0.221, both |
| Intel, `cdx`, likewise | 8.1 (7.5-8.6) | **7.7** (7.2-7.9) | 0.145 |
| Intel, real URLs of End of Term 2024, 45 MB each; three turns | 12.1 (12.0-12.2) | 12.3 (10.8-12.4) | 0.064 |
| AMD, `urls`, 1 GB and 1G each; three turns | 10.3 (9.6-10.6) | 10.3 (9.9-10.4) | 0.214 |
| AMD, `cdx`, likewise | 7.4 (6.7-7.8) | 7.4 (7.0-7.7) | 0.141 |

| Seconds for 2 GB on four AMD cores, no cap | 0.9.0 | Now | ClickHouse 26.7, file to file, one copy |
|---|---|---|---|
| `urls` | 5.30 (5.21-5.41) | 5.43 (5.37-5.63) | 4.69 (4.68-4.72) |
| `cdx` | 4.10 (3.76-4.11) | 3.82 (3.73-3.92) | 3.14 (3.14-3.17) |

That is `bench.rig --nodes 4 --mbit 0 --mirror never --clickhouse DIR`. *Now* also has that day's changes to the exchange.
Among 500 origins, an owner took 6.1 to 6.4 s a GB of `urls` on AMD, before and after.
At full size, on 500 real machines, a median process took 89 s against 86 with 0.9.0, in single runs, so **nothing was gained there**. Their disks were quick, and spills stayed raw. That run's table was not read back.

## Where the CPU goes

Percent of the samples of the first row's job, now.

| Text model | Merge | Sort | Deal and scan | Checksums | `memcpy` | Kernel | The rest |
|---|---|---|---|---|---|---|---|
| 32 | 7 | 7 | 5 | 6 | 5 | 25 | 12 |

A key is parsed and coded by its origin, and then decoded, coded and decoded by its owner. No function has a tenth. So this design has no large item left, and each try below was worth a few percent at most.

## What each change gains

### Gather instructions, where they are quick

The model's gathers had been [replaced by sixteen loads](origins-passes.md), which AMD's cores prefer. No Intel core had been timed. All builds were loaded into one process, and took turns on the same blocks.

| Time over 0.9.0's, blocks of 32 KB; each row includes those above | Pack | Unpack |
|---|---|---|
| The instruction in place of sixteen broadcasts | 0.83 | 0.72 |
| Also from list to list | 0.83 | 0.70 |
| Words are not asked for ahead | 0.83 | 0.67 |
| Also in the symbols' perfect hash; another run | **0.79** | **0.62** |
| The same on real URLs | 0.89 | 0.71 |

An owner then takes 0.85 of its time on `urls` and on `cdx`. Microcode slows gathers on Intel's cores before Sapphire Rapids, so those keep the loads. None of them was timed.

### Spills are packed while the disk is slow

A sort spilled raw lines, and waited for the disk with an idle core. Now a thread that has slept for longer than it has worked packs what it spills.
The job has no model yet, so the sort learns its own from its first MB. CDX lines keep the codec for fields. Sorts with under 96 MiB keep Huffman codes, and inputs that were always packed get the model too.

| Commit, s: four nodes, 500 MB and 256M each, 100 Mbit/s, one queue of 60 MB/s a disk | 0.9.0 | Now |
|---|---|---|
| `urls` | 39.5 (39.5-40.0) | **31.6** (30.7-31.9) |
| `cdx` | 36.5 (36.4-37.3) | **26.8** (26.3-27.1) |

With fast disks the first takes 12 to 14 s. So **the aim of 1.15 times that is far off**: reading the input alone takes 8 s, before any key moves. Only stages that are sent while the rest is read can hide that.

**The price** is about 1.2 s of CPU a GB to pack, which was idle, and up to as much to unpack, which is not. A disk that reads and writes at full rate at once gains less, and pays the same. So does a slow source such as S3.
Training takes 6 to 18 MB beside the sort. Nodes of 232M, the smallest that train, peaked at 145 MB.

The first trigger was the pace of direct writes (f9c0a34b, "Pack spilled lines by a model while the disk is slow"). It is blind on other file systems, and when the waiting falls on reads of the input.
Wall time over CPU time would take a throttled core for a slow disk, so the wait for a core is subtracted.

### New files are checked past the page cache

To prove a new run, a node dropped its pages and read it into fresh ones. That was 3 to 4% of the first row's job, and is now 0.5%. The run also stays cached for its owners. Files under 4 MiB, and file systems that name no alignment for direct I/O, are checked as before.

### A sorted start is not a sorted file

`should_pack` judged by the first MB, so a file that joins the indexes of many WARC files went into merged runs. It now looks at up to an eighth of the sort's memory, or 64 MiB, and keeps what it has read.

| Four nodes, 2 GB of `cdx` in sorted runs of 16 MB, 512M each | CPU s a GB | Disk read, written / N | Bytes / N |
|---|---|---|---|
| 0.9.0 | 10.6 (10.5-10.7) | 1.12, 1.23 | 0.1426 |
| Now, with the changes above | 7.9 (7.1-9.1) | 0.35, 0.91 | 0.1446 |

The guess that the merged runs also sent more was wrong: they sent 1.4% less. Longer runs than it looks at are still taken for sorted.

## What gained nothing

Only the first has a commit.

| Try | Result |
|---|---|
| Gathering a spilled piece 256 KB at a time (f1059d58, "Gather spilled pieces in the cache") | Dealing took the same to two places, with and without direct I/O. It stays, as it takes less memory |
| A quicksort on windows of 64 bytes, as in a prototype | Ours against it, in ns a key of `urls` with AVX-512: 79 and 58 in buckets of 384 KB, 82 and 66 at 1 MB, 94 and 119 at 8 MB, which is the size at full scale. With AVX2 it never won, nor by much on real URLs |
| That prototype's code for CDXJ tails | Not built. With front coding it took 0.95 s a GB, and ours about 1.1, by a profile. That does not pay for a format |
| Reading uncached input by direct I/O | In a bare loop, 0.20 to 0.24 s a GB against 0.10 to 0.15 through the cache, which needs no second copy |
| A larger model, from 32 MB of sample and not 5 | 1.1% fewer bytes of `urls`, whose 40,000 words then all fit; 0.6% from 8 MB. The aim was 11% |
| Huge pages for the whole heap, for the model's tables | An owner took 4.4 s a GB against 4.5 |
| The tails' columns compiled for the processor's vectors | An owner of `cdx` took the same |
| XXH3 with AVX-512 | 19 ns for a CDXJ line, as with AVX2 and BMI2 |
| `-O3`, or no straight-line vectorising, for the model | Within 1% |
| Finding all suspects' starts before any is inspected | Packing 1% less |
| Asking for the perfect hash's displacements ahead; copying words with half the loads | Packing 2 to 5% more; unpacking 1 to 2% more |
| Among 500 origins, sorting batches of whole keys in place of the merge, which is a quarter of an owner's time there | The sort alone takes 55 ns a key of `urls`, against 109. With building the keys and cutting the batches, it took 1.2 to 1.4 times as long as the merge, also on real URLs |
| Groups of 16 or 64 inputs in a large merge; batches of 16 KB; ties compared 32 bytes at once | Within 2.5% |

**A trap.** Shared input on tmpfs is read three times, since only its bytes can show a change. Profile with `--local`, or from a disk.

## What to try next

- **Send stages while the rest is read.** It is the only way to hide a slow disk, and a stage that fits memory is never spilled.
- **Pack CDXJ tails as they are read.** By the profile it saves a tenth of that job's CPU, and over half of its spills. It needs the job's tail code before any node reads.
- **A recovery file made of the local run's blocks** saves about 4% among eight nodes, and nothing at full size. Its counts would have to be corrected apart.
