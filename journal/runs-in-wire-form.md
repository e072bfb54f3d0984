# Runs in wire form

## The problem

An origin sorted chunks of its input into up to 16 unpacked runs. For each slice it then read them, merged them and packed the result. That took 4.6 s of CPU a GB of `urls` and 3.9 of `cdx`.
No key moved until every node had sorted, and the runs took 0.7 to 0.95 N of disk, which had to be synced before the commit. The aim was half of that CPU.

Figures are from `build/origin_cpu`, on 500 MB with 493 MiB for the sort and 640 ranges, unless they say otherwise. The machine had a load of 100 to 300 on 32 cores, and one run varied by a third.
So rivals ran at the same time on one core, where two like builds agreed within 3%.

## The options

| Option | Verdict |
|---|---|
| Pack each chunk's run, and let owners merge all runs | Not built. Six runs a node send 13% more bytes, prove shorter prefixes, and need the plan before the first chunk is sorted |
| Merge the runs into one packed run | Not built. It keeps every pass, and adds a write |
| Pack CDX tails as lines are read | Not built. See the end |
| **A sample sort: deal lines into buckets, then sort and pack one bucket after another** | Chosen. It gives one run at any size with no merge. Its first pass needs no plan, and yields exact totals and a sample of all the input |

The run is an ordinary key file whose blocks, of 32 KB, end at the splitters. So rebuilds, readers of spread tables and checks needed no new code.

- **Whole keys** are the stored blocks. The packer notes what each slice's keys earn of the bound, so serving decodes nothing.
- **CDX heads** are those blocks without their column of tails, which follows as replication. A tie decodes the slice's heads, and only the tied tails.
- **A slice that cannot pay** is decoded and sent with short heads. That is 7 of 640 on `cdx`. [Stored heads earn more](byte-bound-proof.md#heads) than long heads did, of which an eighth could not pay.
- **Without those notes,** after a restart or in a stage that was packed before the splitters existed, the two blocks at a slice's ends are packed again, and heads are decoded until the slice is paid for.
  Serving then takes 0.35 s a GB, not 0.07.
- **The origin does not prove its blocks.** Owners decode these very bytes, and the ranges' digests must add up to the input's.

## What it gains

Both ways have the same model here, so this is the gain of the passes alone. Medians (worst) of three, in CPU seconds a GB.

| Merged runs, then one packed run | In all | Before a key can move | Runs / N | Wire / N |
|---|---|---|---|---|
| `urls` | 3.91 (4.04), **3.34** (4.23) | 2.00, **1.08** | 0.70, **0.21** | 0.2133, 0.2120 |
| SURTs | 4.47 (5.67), **4.13** (4.34) | 2.32, **1.13** | 0.76, **0.23** | 0.2336, 0.2323 |
| `cdx` | 3.19 (3.29), **2.67** (2.79) | 1.18, **1.03** | 0.95, **0.14** | 0.1430, 0.1399 |
| `captures` | 2.61 (2.69), **2.23** (2.55) | 1.23, **0.83** | 0.93, **0.06** | 0.0602, 0.0599 |

**The aim of half is missed.** The passes take 8 to 16% less. The benchmark does not sync, so it leaves out what the smaller runs save in writing back.

**The wrong guess** was that the merge and the unpacked run were waste that could simply go. The order that the merge made must now be made by dealing, which moves every byte through memory twice and needs a fresh page for it.

| ms a GB, from `perf` | `urls` | `cdx` | Could another design avoid it? |
|---|---|---|---|
| Read, find line ends, digest, write the run, serve | 650 | 550 | No |
| Sort and front-code | 790 | 190 | No |
| Pack by the model and the tail code | 1,100 | 1,100 | Only for more bytes |
| **The roofline of any origin with these codes** | **2,540** | **1,840** | |
| Find each line's bucket | 220 | 90 | The sort or a merge would have more to do |
| Copy it there and back, and find its end again | 600 | 550 | If lines stayed where they were read |
| Fresh pages | 350 | 350 | If the input were mapped |

The roofline alone is about half of the starting figures.

**The price.** Kept hashes are now taken from a packed run, which must be decoded. That comes after the commit and at the lowest priority, but by a profile it is about 0.7 s a GB of URLs, as much as the passes save.
A rebuild decodes too. An owner's own slice is packed, although it crosses no link.

## Keys that keep the merged runs

Single runs, one after the other.

| Merged, then packed | s a GB | How the first MB shows it |
|---|---|---|
| `deep`; `stems` | 0.82, 1.76; 2.50, 3.26 | The mean key is over 1,500 bytes |
| `tails`, whose blocks could never pay | 3.86, 4.43 | Under zstd the keys take over eight times their prefixes, and they are no CDX lines |
| Sorted `urls` of 5 times the sort's memory; sorted `cdx` of 12 times | 3.42, 5.12; 2.83, 4.25 | The lines are in order, and a mean file outgrows the memory |

`skew` gains (2.97, 2.65), since a key that would fill a bucket is only counted. Inputs under 16 MiB and later nights keep the merged runs too.

Other ordered input is first read into one bucket until memory is full, and splitters come from its sample. Dealing 500 MB of sorted `urls` took 2.7 s a GB when the overfull bucket was just dealt again, and 1.45 this way.
On the rig, with 4 nodes and 1.2 GB of `cdx` sorted within or across nodes, a job then took 9.7 to 9.8 CPU s against 10.2 to 10.8 with merged runs, and 0.34 N of disk against 1.14.

## Many times memory

When pages run out, the fullest bucket goes to one of eight spill files. From four times the sort's memory on, all of that memory is pages in one pass and a chunk in the other.
`python3 -m bench.deep_first_night` has four nodes of 64 MiB, of which one has all of the input, as zstd files. It does not mirror. Single runs, but three and two at 4 times.

| Keys | Times memory | s a GB | CPU s a GB | Disk peak / N | Largest range / mean | 0.7.0: CPU, disk |
|---|---|---|---|---|---|---|
| `captures` | 4 | 5.5 (5.3-7.8) | 8.3 (7.5-8.9) | 1.02 | 1.6 | 17.7, 1.47 |
| | 16 | 6.6 | 8.6 | 1.02 | 1.9 | 15.0, 1.63 |
| | 128 | 10.9 | 9.5 | **0.34** | 2.0 | |
| `urls` | 4 | 7.4, 9.4 | 11.7, 13.9 | 1.05 | 1.7 | 15.5, 1.02 |
| | 16 | 7.1 | 10.5 | 1.04 | 1.6 | 12.0, 1.08 |
| | 64 | 11.0 | 15.7 | **0.52** | 1.9 | |

CPU stays within 1.25 times that at 4 times memory. **The time does not:** all added work falls on the one origin's one thread, and the disk was shared. A cluster in which every node has input was not measured at this depth.

**Reads of 1 MiB are missed** but for unpacked spills on large nodes. A piece is twice a bucket's share of memory. The mean read of a spill file was 1.8 MB for 3 GB on a node of 1 GiB, 0.63 MB for 10 GB, which is packed,
and 0.24 MB for 8 GB on 64 MiB. A slice is now read from one place, up to 2 MiB at a time, and ranges go out in key order.

| Spill files / N | LZ4 | Huffman codes | Those, or zstd where the text repeats itself | The codec for fields |
|---|---|---|---|---|
| `urls` | 0.87 | 0.65 | **0.58** | |
| Real URLs | 0.31 | 0.62 | **0.23** | |
| `cdx` | 0.43 | 0.70 | 0.31 | **0.30** |

The chosen codec for URLs takes about 1 s a GB more than LZ4, so inputs of up to 2 GiB, or 16 times the sort's memory, spill unpacked if the disk has room.

## On real machines

256 virtual machines of one core had 3 GB of URLs each, and 1 GB for the sort. In the first run the median node took 8.7 s to read and deal, and the slowest 17.7 s, where 0.7.0 had sorted all after 12.9 s.
On four nodes that were looked at, the first GB, which stayed in memory, took over 4 s, mostly in the kernel, and each spilled GB less. So a fresh page cost more than a trip to the disk.

A sort that must spill most of its lines now takes only 256 MiB a thread, and spills with two copies, not five. The second run took 5.2 and 11.9 s. It also had other changes, and the machines had been in use for longer,
so that is not the gain of these two alone. On the test machine, the fewer copies saved 0.25 s a GB in user mode.

## Smaller changes, each by itself

| Change | Result | Kept |
|---|---|---|
| Buckets of 1 MiB, not 256 KiB | Dealing 0.11 s a GB less, and sorting the same | Yes |
| Fetching each bucket's next cache lines ahead | Dealing 0.20 less on `urls`, and 0.12 on `cdx` | Yes |
| Fetching more of them, or a batch's all at once | Nothing | No: fea5853f |
| Batches of 8 or 16 keys in the search tree, not 32 | Nothing | No |
| Sorting 64-bit words that hold an index, not pairs | Sorting and packing 9% slower | No: fea5853f |
| Fetching a bucket's next page while copying one | Nothing | No |
| Huge pages however slow they are to get | 0.7 to 2 s a GB more in the kernel, for 0.1 to 0.7 less in sorting | No |
| Packing from the sorted places, without a cursor | That loop 0.32 to 0.15. It had waited for its own stores | Yes |
| Training on the starts of 512 buckets, not 128 | 0.1% fewer bytes at most, for 0.02 to 0.05 s more before the plan | No |

## What went wrong

- **Splitters prove little of D.** On 150 MB of `captures` a node, a job's table came out a tenth larger. A model of 60 KB sends 0.069 N where one of 190 KB sends 0.060, so a source now sorts some buckets early until it can pay for that.
- **The planner first got the sorter's own sample,** which on 64 MiB is 250 CDX lines. One range had 6.8 times the mean.
- **Punching holes behind each read** of a spill file is the likely reason why one sort took 37 s a GB by the clock for 6 of CPU. Whole files are deleted now, and that has not come back.
- **A long line is picked for the sample many times,** and was taken for a repeated key. Half of a job's bytes then went to one node.
- **Keys of 1 MiB after a start of URLs took a node of 64 MiB to 68,** since bounds and samples are copies of keys. A sort that meets too many long keys for its memory now reads its input again, into merged runs.

## What to try next

1. **Pack CDX tails as they are read.** Buckets would hold a third of the bytes: by estimate 0.6 s a GB less, and no packing of spills. It needs the job's tail code before reading, from a sample that stands for all files.
2. **Take kept hashes while a bucket is hot.** By estimate 0.3 s a GB more before the commit, and 1.1 less after it.
3. **Deal only the places of lines** where the input fits memory: by estimate 0.3 to 0.5 less.
4. **Pack while the plan is awaited.** In the first run on real machines the median node waited 10 s. It needs the model early on every node, and a way to serve uncut blocks from an unfinished run.
