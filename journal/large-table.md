# A table of 100 GB, a day at a time

    python3 -m bench.large_table --input-disk /dev/shm

Four nodes of 240 MiB take 2 GB of `captures` a day, by `merge`, until each has a hundred times its memory. One client looks lines up all the while, and checks each answer.
At 6085cb1e the table reached 202,438,159 keys and 101 GB in 6,149 parts. Its count, digest, order and D were right, and so were all 60,000 look-ups.

These are single runs on a shared machine. **The files stayed in the page cache, and the nodes had up to ten cores between them,** so CPU and bytes say more than seconds do.

| | 6 GB | 26 GB | 100 GB |
|---|---|---|---|
| Building it, with compaction: CPU seconds a GB; GB written a GB | 26; 1.5 | 43; 1.6 | 82; 2.1 |
| A merge of one line: seconds; CPU seconds; MB read | 0.06; 0.06; 0.1 | 0.09; 0.12; 0.1 | 0.12; 0.21; 3.2 |
| A merge of 0.3%: seconds; µs of CPU a key | 0.5; 69 | 2.1; 81 | 8.9; 95 |
| The same: MB read; written | 222; 28 | 1,281; 128 | 5,897; 609 |
| A look-up at rest, with even traffic: µs of CPU | 241 | 1,107 | 1,882 |
| Look-ups while it grew, ms: median; 99th percentile | 1.2; 4 | 1.6; 11 | 3.3; 23 |
| The leader's process, MiB: at rest; peak | 56; 130 | 94; 163 | 141; 206 |
| Files on the fullest node | 750 | 2,731 | 6,234 |
| Stored, GB in both copies | 0.9 | 4.0 | 15.4, and 18.2 before compaction |
| All nodes killed: seconds from their start to an answer | 0.3 | 0.3 | 0.5 |
| A node's files deleted: MB/s of repair | 411 | 469 | 554 |

## What grew

**Look-ups, because of models.** One node held 602 different ones, each 0.3 to 0.9 MB once loaded, and had 17 MB for them. A rewrite tried a rival that was trained on the segments with the same model.
Some took it and some did not, so each family split in two, and each half then got a rival of its own. The guess had been that there were too many files to keep open. The profile showed `malloc` and the building of automata.

Now a node with over eight models trains one rival for all of them, which wins unless it takes an eighth more space. By itself that took a look-up at 26 GB from 1,107 to 550 µs, with no more disk.
Together with later changes to deltas and look-ups it took 399 µs, and a merge of 0.3% took 51 µs a key. That run was stopped at 38 GB because the machine's disk was filling, so **the fix is not measured at 100 GB.**

**A merge of one line,** because each holder looks at the status of each of its files. It still does.

## Too few ranges

A first night has only as many samples as its memory holds, so a deep one cuts fewer ranges than later nights want. The next night split them all, and the holders rewrote the table.
More samples would only have moved the depth at which that happens. Now a night splits ranges of the usual size only up to four times what it adds.
At 128 times memory, the CPU after a rewritten night's commit was 4 s, where it had been 46 to 53. But that first night cut 1,700 parts and none was split, so only a unit test shows the rule at work.

## 135 TB, from these rates

On 32 machines of 8 cores, by arithmetic:

| | Rate | Gives |
|---|---|---|
| Disk | 76 bytes a capture, and 90 before compaction | 1 TB a machine |
| A night of a billion captures | 51 to 95 µs each | 3 to 6 minutes |
| Its reads | 8 to 10 KB each | 1 GB/s a machine for five minutes, in small pieces. No disk was timed |
| A first build by one `submit` | 10 s of CPU a GB until mirrored, measured on 1 GB | 1.5 hours |
| A first build by merges of 2 to 8% | 82 s a GB | 12 hours, where the aim is four |
