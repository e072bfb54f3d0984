# Making Spark a fair peer

Spark 4.1.2 on Java 17, standalone: 16 one-core workers, 100 Mbit/s each way, memory-backed disks, 8 GB of
keys, warm JVMs, every output checked. The job is `read.text`, `sort`, `write.text`, with a zstd shuffle.

    sudo python3 -m bench.rig --input DIR --spark ENV/bin --spark-only --disk /dev/shm --repeats 3

**The machine was busy with compilers throughout** (load 20 to 140 on 32 cores), so these times are too slow
and serve only to choose settings. "Others" is the share of the workers' cores that other processes used. From
the fourth row on, the workers had a raised scheduling priority. For a ratio, run both contenders in turns on
a quiet machine.

## Locality

The nodes share one disk, so any task could read any shard for free, and Spark knows of no locality for local
files. `ShardFileSystem` tells it which host has each file, as HDFS would, and fails a read from any other.
Tasks are not retried, so a finished run read only local shards. The timelines agree: links are silent in the
map stage.

## Tuning on URLs

The floor is 0.351 N, or 14.7 s.

| Tasks a core | Partitions | Other settings | Seconds | Wire / N | Others |
|---|---|---|---|---|---|
| 1 | 128 | Spark's own buffers and heap growth | 50.7 | 0.461 | not measured |
| 2 | 128 | the same | 53.1 | 0.459 | not measured |
| 1 | 128 | from here on: huge pages, heap touched at start, 256 KB buffers, no shuffle checksums | 47.8 | 0.460 | 10% |
| 1 | 1,024 | | 42.8 | 0.448 | 1% |
| 1 | 128 | each task sorts before the shuffle | 78.8 | 0.417 | 20% |
| 3 | 192 | | 50.2 | 0.455 | 25% |
| 3 | 576 | | 45.7 | 0.449 | 22% |
| 2 | 512 | **kept as the default** | 41.2, 38.8, 38.0 | 0.449 | 33%, 28%, 29% |

- With one task a core, the reduce stage fetches and sorts in turns, and link and core each idle about half
  the time. A second task on the same core overlaps them.
- Sorting before the shuffle saves a tenth of the bytes, but the sampling pass then sorts everything too.
- Compressed output was tried and refused: this build has no zstd codec for text files. Output is plain text,
  which costs Spark the least CPU.
- Not tried: zstd above level 1, and other collectors than the serial one.

What remains is structural. No key moves until sampling and the map stage are over, 10 s at best, and the
shuffle then needs 19 s of link.

## Index lines

The floor is 0.262 N, or 11.0 s.

| Tasks a core | Partitions | Other settings | Seconds | Wire / N | Others |
|---|---|---|---|---|---|
| 3 | 192 | | 29.3, 24.7 | 0.285 | 15%, 23% |
| 2 | 512 | the default; a third run was stopped for lack of time | 27.7, 23.0 | 0.285 | 23%, 23% |
