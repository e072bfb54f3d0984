# A replicated log for posts

## The problem

[Each group of posts is a whole job](appends.md). In 0.9.0 a post takes 43 ms on four cores, and 32 writers get 213 a second. Posts wait for every night and repair of their table. Tuning cannot mend that.

[`src/log`](../src/log/README.md) is the replacement. **It is not in use yet;** [the plan](wiring-in-the-log.md) says how it will be. Two decisions have their own entries: [how reads find the end](where-the-log-ends.md), and [writing ahead of etcd](writing-ahead-of-etcd.md).

## The decisions

These were weighed by argument.

| Question | Chosen | Not built, and why |
|---|---|---|
| Who decides what is committed | One write to the catalogue, after the copies are synced | A quorum of the replicas would save a sync. But it is a second consensus, with its own answers to old disks |
| A replica fails | Seal the file, and write the group again elsewhere, after 40 ms at the least | Catching it up ties posts to that machine |
| A position | The bytes since the log began | A post's number needs an index from numbers to offsets |
| Torn tails | The catalogue has each file's end, so nothing beyond it is read | Scanning for the last good frame cannot tell a tail from rot |
| Recovery | Read the records, and open a new file | Asking the replicas waits for machines that may be gone |
| Fencing the replicas | Not needed for safety: a byte is only written with one value, and a sweep names only earlier files | A stored promise is lost with an old disk anyway |
| Posts' ids | In the catalogue, 64 to a record | A record for each commit slows elections. In the files alone, a new leader would read ten minutes of log |
| A refused post | A post names its leader's epoch, and its id is looked up before anything refuses it | Remembering refusals needs room, and a write when none can be made |
| Another copy | Through the leader, a piece at a time | Between replicas it would spare the leader's link, but they would need tasks of their own |

## Speed

    taskset -c 0-3 build/log_bench --seconds 5
    taskset -c 0-3 build/log_bench --seconds 30 --writers 32
    taskset -c 0-3 python3 -m bench.log_postgres --programs /usr/lib/postgresql/15/bin --seconds 6

Posts have 100 CDXJ lines, or 38 KB. Everything shared four cores of a quiet AMD EPYC machine, and one disk. The log had real sockets, syncs, keepers and etcd, and its holders sorted every line, which was then read back and checked. **It had no HTTP and no flush,** so the product will be slower. Medians of three runs, with their range.

| | One writer: median, ms | 99% | 32 writers: posts a second | 99%, ms |
|---|---|---|---|---|
| The aim, for the whole product | 3 | | 2,200 | |
| **The log: four nodes, two copies** | **2.45** (2.13-2.52) | 5.9 | **3,051** (2,762-3,058) | 19 |
| Five nodes, three copies; 4 s each | 2.45 (2.06-2.47) | 5.1 | 2,403 (2,361-2,603) | 21 |
| PostgreSQL 15 with a synchronous standby, and an index on the lines | 2.51 (2.20-2.57) | 4.4 | 792 (758-798) | 125 |
| The same with no index, in an earlier run | 1.30 (1.18-1.32) | 1.9 | 2,951 (2,752-3,134) | 54 |

**The limit for one writer is 0.89 ms** (0.77-0.90): four calls take 0.36, two syncs 0.45 and packing 0.08, each timed alone. The log is at 2.8 times that. The rest is probably its hand-overs between threads, eight of them in the catalogue's write alone. They were not timed one by one.
With 32 writers a post takes 0.94 ms of CPU, the check included, so four cores could do 4,300 a second. That leaves about 0.9 ms a post for HTTP and the flush at the aim's rate.

### What each step gained

32 writers went from 1,114 posts a second (1,107-1,139) to 3,051, both on the quiet machine. The steps between were single runs on a busy one, with a memory-backed disk, where one build varied from 1,141 to 1,945.

| Step | Seen |
|---|---|
| The node that takes a post packs it | No gain in rate. The leader receives a third of the bytes |
| A skip list in place of a tree under a lock | The slowest 1% went from 149 ms to 55. A scan and the adding had taken turns at the lock for each line, on the network's thread |
| 16 searches take their steps in turn, and long news is sorted on a worker, under a lock of its own | 1.4 ms of CPU a post became 1.1 |
| That worker has a job's priority | 1,945 to 1,955: nothing |
| The leader copies a dealt line once, into a buffer of the right size | 1,955 to 3,057, though the machine was also less busy |

The first guess, with under half of the cores in use, was the congestion control. Reno and an MTU of 1,500 changed nothing. Samples taken only within the stalls showed the lock.

A sync of 10 KB took 0.39 ms at a file's end, 0.30 into allocated blocks, 0.10 into zeros that were written ahead, and 0.10 with direct writes. So small writes go into zeros. That was one run on the busy machine's ext4.

## The simulation

`src/log/simulation` runs the real classes on 3 to 8 nodes whose clocks drift. A seed has three storms of kills, power cuts that lose unsynced sectors, pauses, one-way cuts, slow and failing disks, and elections that the old leader is not told of. One machine's disks come back empty, old or damaged. After each storm all copies must return, and among five machines two more may then be destroyed at once.

A model checks that a post is on enough machines when it commits, is stored once, and never commits after a refusal. Each read must have every post that was committed when it began, whole, and none that is not. The catalogue is a model too: majorities, fences, and writes that reach only some keepers.

The usual 60 seeds take two seconds. Seeds 0 to 19,999 pass, with 2.1 million confirmed posts, 0.9 million refused ones and 31 million reads. Of those, 8 million were under a lease, and 6.5 million had no leader.

**It found a bug that loses posts, twice.** In seed 17 a copy failed its check on a passing fault of its disk. The repairer struck it off for a new one on the machine of the other copy, which was down, and that machine was then destroyed.
The first fix kept a copy listed until the others were enough, and passed 6,000 seeds. In seed 16,264 one of those others had not been checked yet, and was damaged. Now no copy is ever struck off, which is also less code.

**Twelve bugs are planted round the classes in every run,** such as a disk that does not sync, no fence, and a lease that is trusted too long. Each is found within 20 seeds.
Eighteen more were planted in the classes' own lines, once. The seeds found 16: 15 of them by seed 50, and one at seed 495. A directed test covers the one that forgot to note dropped ids. The last took out a rule that was not needed, so that rule is gone.

An earlier build's tests also passed under the address and undefined-behaviour sanitizers, and those of the sorted lines under the thread sanitizer.

## Not tested

Real power cuts under `LogFolder`; the log and the real catalogue together under faults; an hour of posts, with the keepers compacting a million ids; and posts beside a night.
