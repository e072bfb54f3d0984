# Planning while reading

**It was built, gained nothing, and was removed.** The design lives in commit 719f1f52, with the protocol's part in 95dcb317. A source opens only when all of its input is read.
The plan [no longer waits](planning-early.md) for the slowest nodes.

## The problem

On [256 machines](real-256.md) the median node had read its input after 5 s, and then stood idle until the slowest had, at 12 s, and the plan was out.
All nodes then sorted at once, with full cores and half-empty links.

## The options

No range can end before all input is read, since its last line may belong anywhere. What can start sooner is the planning, the other nodes' sorts, and their slices of the first ranges.

| Option | Verdict |
|---|---|
| Plan from raw samples, in the first moments | Not built. They prove too little of D: among 256 nodes a source must prove 250 MB to pay for its slices' framing. A model would learn from keys far sparser than the real ones |
| Send a small first stage while the rest is read | Not built. It doubles the calls, and by estimate adds 3% to the bytes. With an eighth of the ranges in flight, a stage of a fifth is only 2.5% of the job. To gain 0.7 s of 9, all ranges would need owners at once |
| Plan without the slowest nodes | Not built. Their keys may be unlike the others', and no range could start |
| **Open a source at half of its input** | Built. It adds no source, and one call a node |

The half that is read proves the credit and trains the model. It may be unlike the other half, so the planner's sample is of *probes*: 512 or more reads of 8 KiB, all through the input.
Compressed files, S3, uploads, ordered lines, slow seeks and too little credit each make a source open only when all is read, as before.

A segment records the input's totals, so that a job can commit after its sources are lost. An attempt that starts while a source is *reading* cannot know them.
So the last range waits until all is read, and the commit checks the sum of all ranges against its totals.

## What it gains

One build, with and without the early opening, in turns. Four nodes of one core sort 2 GiB of `urls` at 100 Mbit/s, on a shared machine. Medians (ranges) of three, in seconds.

| Opens | The plan is out | First keys move | Commit | Bytes / N |
|---|---|---|---|---|
| At the end | 0.91 | 1.10 | 8.17 (8.13-8.72) | 0.1387 |
| At half | 0.64 | 1.05 | 8.26 (8.24-8.53) | 0.1387 |
| At the end, and one node shares its core with a busy loop | 1.38 | 1.60 | 9.13 (9.08-9.74) | 0.1387 |
| At half, likewise | 0.70 | 1.10 | 9.05 (9.00-9.12) | 0.1387 |

**The commit is no sooner here.** Among four nodes the plan took only 0.09 s, and a node's link still idles while that node reads.
A slow node's link has as much to send afterwards, however early the others start.

It was meant for wide clusters whose readers differ. It was never timed there by itself, but 256 machines took 83.6 s [without it](real-256.md) and 83.9 s [with it](wide-links.md), in single runs on different machines.
The plan was out at 11.3 s and the slowest machine had read at 22, and its keys held up the first ranges.

So it went, and with it a source that may be *reading*, a last range that waits, and 230 lines. Its tests stay, since faults in the middle of a reading and input whose end is unlike its start are still worth testing.
The `half_read_*` cases no longer wait for the exchange to begin before they strike, which it now cannot.

## A quicker sort of buckets

With a key's first 63 bytes laid backwards, the masks of two vector comparisons order two keys as numbers. A quicksort on that has no branch for a comparison.
It is in the commit "Try a quicksort that compares 63 bytes of two keys without a branch". Nanoseconds a key on buckets of 1 MB, with all variants in turns on each bucket, on one Xeon core:

| AVX-512; AVX2 | Today's words | Quicksort for groups of up to 4,096 | Up to 16,384 |
|---|---|---|---|
| `urls` | 61; 58 | 50; 59 | 46; 62 |
| Real URLs | 61; 58 | 52; 61 | 60; 72 |
| `captures` | 84; 79 | 59; 76 | 61; 77 |

The guess was 30. Partitioning took half of the time, and finding all answers before any swap saved a tenth.
It was not kept: it saves about 0.1 s a GB, only with AVX-512, and is a second sort beside the first.

## An origin's roofline

Seconds a GB of `urls`, from one profile of `build/origin_cpu` on a busy machine, without the model. The floors are estimates.

| Pass | Now | Floor | What stands between |
|---|---|---|---|
| The kernel's copy, and fresh pages | 0.58 | 0.3 | Huge pages are dear on this machine. Mapped input would need none, but can change between the passes |
| Line ends and the digest | 0.3 | 0.2 | Ends are found in both passes |
| Finding buckets | 0.25 | 0.2 | |
| Copying there and back | 0.35 | 0.2 | Pages are copied to be sorted |
| Sorting | 1.0 | 0.75 | The quicksort above |
| Front coding | 0.25 | 0.25 | |
| **All** | **2.7** | **1.9** | |

The aim was 0.55 of today's time, and these floors give 0.7. None of them has been taken.
