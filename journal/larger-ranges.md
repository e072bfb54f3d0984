# Larger ranges, and what a later night waits for

## The problem

A deep table was cut into ranges of a 32nd of `--memory`, front-coded, so that a first night's ranges would not spill. But each later night pays for every range: an attempt, a call to each origin, a model to load, two deltas and a line of the manifest.
At 0.3% a night, a range of 8 MB gets 50 captures, **at any depth.** In a profile of such a night, finding the keys' places was 11% of the CPU.

## What large ranges cost

4 GB of URLs on four nodes of `64M`, with the divisor patched. Single runs on a busy machine.

| Seconds; CPU seconds | A 32nd of memory: 1,462 ranges | A quarter: 182 |
|---|---|---|
| A first night | 16.1; 54.6 | 11.7; 47.5 |
| It read; wrote, GB, mostly spills | 22.6; 8.9 | 24.3; 9.8 |
| Its peak memory, MiB; sorting bytes, MB | 40; 513 | 42; 509 |
| The mirror | 3.7; 6.5 | 2.2; 3.5 |
| A merge of 0.3% | 3.0; 5.0 | **0.7; 1.5** |
| A rewritten night that compares keys | 14.6; 52.1 | 16.3; 51.8 |
| 3,000 look-ups | 3.7; 3.9 | 3.2; 3.6 |
| Repair of a node | 2.9; 3.8 | 1.0; 1.6 |

**The guess had been that spills would make the first night dearer.** They added a tenth to its disk traffic, and the saved calls outweighed that. So ranges are now a quarter of memory, and 8 GiB at most.
The term binds only above about twice a node's memory of front-coded input, so wide clusters keep their ranges.

The price is in rewrites. Removing one key rewrites its range, which is eight times as much: 3.7 MB a holder here, and by arithmetic 1.8 GB at 135 TB. That stays within a fiftieth of a node's time, so scattered removals leave the disks later.
A fault also repeats more, and disks of 150 MB/s were not tried.

## A table of captures

    python3 -m bench.large_table --gigabytes 3.9 7.9 15.9 --memory 256M --input-disk /dev/shm

Single runs, one program after the other, at a load of 70 to 90. The new program has this release's other changes too. Both tables were read back for their keys and D.

| 0.9.0; now | 4 GB | 8 GB | 16 GB |
|---|---|---|---|
| A merge of 0.3%: µs of CPU a capture | 61; 45 | 65; 43 | 65; **28** |
| Its seconds | 1.2; 0.6 | 1.6; 0.8 | 2.0; 1.1 |
| Uncached: MB from the disk | 78; 47 | 135; 72 | 272; 167 |
| Building it, with compaction: CPU seconds a GB | 22; 21 | 29; 16 | 37; 27 |
| GB written a GB | 1.42; 1.58 | 1.47; 1.58 | 1.58; **1.99** |
| A look-up with even traffic, µs of CPU | 372; 417 | 553; 500 | 718; 829 |
| Files on the fullest node | 454; 336 | 825; 357 | 1,769; 496 |

**The aim of 25 µs is missed.** Below about 20 GB the eight turns for each slot decide the ranges, and not this term, so the cost falls as the table grows. No larger table was run.
Look-ups were dearer at two of the three sizes, and cheaper in the table above. Whether the ranges, other changes or the load did that is not known. The writes depend on where the rewrites fell, and were not followed further.

### The roofline of a key

In a profile at 8 GB, with 160 captures a range and 35 µs for each:

| | µs | Avoidable? |
|---|---|---|
| Finding its place and neighbours: one read, a block's heads, two or three tails | 6 | Not while D is exact and deltas go by ordinal |
| Sorting it, packing it for the wire, unpacking it, and packing the delta | 8 | A first night takes 6.6 |
| Loading its base's model, since few fit the cache | 4 | It is once for each range |
| Packing a delta again without the job's model, in a bundle too small to hold that | 2 | Yes: eight open ranges make too small a bundle |
| Storing bundles on both holders, cutting parts, calls, training, threads | 15 | Mostly once for each range |

So the roofline is about 14 µs, and the rest shrinks with the keys in a range.

## The leader of 135 TB

    build/simulate_scale 32 4219 24576 busy archive

| 30 versions; each row adds to those above | Ranges | Peak, MiB | CPU seconds a night |
|---|---|---|---|
| 0.9.0, [as measured then](deep-targets.md#135-tb) | 93,170 | 3,105 | 13 to 36 |
| Larger ranges, and [groups of lines](following-the-change.md) | 12,022 | 403 | 0.6 to 1.2 |
| The reconciler | | 425 | |
| An ended job's attempts are not kept by range, nor their parents | | 349 | |
| An ended delta has no metadata at all | | 307 | |
| A manifest's lines lie in an arena | | **291** | up to 1.5 |

The leader still counts 534 MiB for that against its limit, since a range that is not yet mirrored takes more.

## A wide merge of 0.1%

On 500 machines, 0.9.0 took 8.9 s for it, and its client waited 11.3. The aim is 3.5 s, and **is missed.**

**Each machine read 390 MB to add 6.** That is 6.7 KB for each of its 58,000 keys: one block, rounded to pages. So it is the roofline's read, and stays.
But each seek waited for its own block, and a node of one thread merges two ranges at a time. If a read took 150 µs, that is 4.3 s. The ranges took 4.2 s, mostly with idle cores.
Now the blocks of the next 64 to 128 keys are asked for ahead. For 0.1% into 2 GB of URLs in about 20 ranges, three runs in turn:

| Seconds; µs of CPU a key | Uncached | Cached |
|---|---|---|
| Before | 0.57 (0.50-0.59); 31 | 0.32 (0.30-0.36); 21 |
| Asking for every block | **0.37** (0.34-0.43); 29 | 0.36 (0.30-0.41); 25 |

The cached case lost a sixth of its CPU, so it now tries every 16th block without waiting, and asks only once one has been missing. Three more runs took 0.26 s uncached and 0.20 cached, at 23 to 30 µs, so the load hides whether that won the CPU back.

**The wait after the verdict did not show on one machine.** On 256 nodes over loopback it was 0.1 s. So the leader got a log line, `job_reported`, and a run at full size gave the answer.

### At full size

One run at 4c1931d6, which has all of the above, on 500 other machines with 3 TB in 17,700 ranges. The merge took 14.0 s, and its client waited 17.0. The host took a quarter of the leader's core.
These are from the nodes' logs, which have the 13,400 ranges that got over 1,000 keys, and from the kernels' counters.

| Seconds from the start | | Why |
|---|---|---|
| 0 to 3.8 | Listing, sorting 6 MB, the plan and the commands | Rounds of calls from the leader to every node. Its core was full, and the others were idle |
| to 7.7, for the median range | Fetching | Each node asks 500 origins for 35 slices of three keys: 8.8 million slices in all. Here a slice costs its origin 23 µs, half of it to decode a block |
| 0.08 more | Placing a range's 2,000 keys | A machine read 187 MiB, and hardly waited for its disk |
| to 10.7 for 99%, and 13.5 for the last | Slow machines | They had as many ranges as the others, and were raced only after 12 s |
| 1.2 after the verdict | Storing it | The manifest leaves the leader once for each keeper and for etcd: 16 MB over 100 Mbit/s |
| 1.3 more | Two rounds of counts | Any race makes a second one due, and that waited 0.5 s |
| 0.1 more | Storing the report | |

A merge of 2% took 34.9 s, and its client waited 38.7. Its plan was out at 4.4 s, and its ranges were done at 21 s for half of the machines, 24 for 90% and 34 for the last, which took 18 s of CPU against 10.

Since then, large manifests, plans and reports are packed, which took a fifth off etcd's bytes for a night of 5,400 ranges. The second count no longer waits if the first was slow. **Neither was run at that size,** and together they should save about 0.7 s.

| Next, by what it should gain | |
|---|---|
| Half as many ranges among hundreds of nodes, by slices of 512 KiB | The fetch, the leader's work and the manifest all go with the ranges. It changes the first night too, so it needs a run at full size |
| An origin with few keys sends each holder one sorted list, which that cuts into ranges | 500 slices a node in place of 17,700. Two hops through groups (3877a219) save calls and not slices, and were not tried again |
| Hand out updates by the leader's measure of speed, and race them earlier | The last 3 s. A sort of 6 MB says nothing of a machine |
| The leader's rounds go down a tree, and keepers pass a write on to each other | Most of the first 3.8 s, and of the verdict's 1.2 |
