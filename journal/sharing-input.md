# Where shared input is cut

## The problem

Shared files lie end to end, and each node takes an equal stretch. With as many files as nodes, or a multiple, every border falls just inside a file. That is free for a plain file, and dear for three other kinds.

| Input | What a border cost | Now |
|---|---|---|
| A compressed file | It goes to whoever has its first byte, so one node got a file too many and the next one too few | The border moves to the file's nearer end |
| An S3 object | Three downloads: each range twice, and the whole for its checksum | The border moves to the object's end, if that is within a 32nd of a node's share. An object that is still cut is downloaded twice |
| Any file on tmpfs | Every node read **all** of the input again, to see writes through a mapping. 600 nodes took 46 s to sort 6 GB, where 0.6.0 took 2.6 | The lister takes checksums of up to 32 stripes, and a node checks only those that it has read from. Not timed again |

Borders must be the same for all of a job's sorts, and known without opening a file. So the name decides what counts as compressed here. A wrong name costs balance, and nothing else.

A range was read twice so that passing damage would fail one sort, and not the job. But the leader also checks that the ranges add up to the whole. Ranges over 1 MiB are now read once, and only if that check fails are
they sorted anew, with the second read. A night that sifts its input always reads twice.

## Results

`python3 -m bench.input_paths_bench FILE --threads 1 --memory 1G --files 2 --minio PROGRAM`: 1 GB of `urls` on 4 nodes, whose four cores also ran MinIO, on a busy machine. MB/s, as the median and range of three.
The two builds differ in their whole data path, so compare within a column.

| Input | 0.7.0 | Now | CPU s a GB, now |
|---|---|---|---|
| `--local` | 363 (106-427) | 340 (299-366) | 9.4 |
| `--local`, gzip | 331 (170-331) | 283 (170-308) | 12.1 |
| `--shared` | 440 (432-443) | 399 (388-400) | 9.1 |
| `--shared`, gzip | 273 (262-287) | 281 (245-282) | 12.9 |
| S3 | 243 (223-247) | 227 (209-279) | 14.4 |
| S3, gzip | 213 (167-216) | 216 (155-226) | 16.3 |

Shared gzip took 1.2 times as long as local gzip, and is now level with it. Inflating is 18% of such a job's CPU.

S3 takes 1.5 times as long as local input, MinIO's own CPU included, and these runs show no gain in time from the fewer downloads. A bare download was not timed. **MD5 is 14% of the nodes' CPU,** and has no quicker form for one stream.
So an object over 16 MiB is now checked by its CRC if it has one. The CRCs took one byte at a step, and now take sixteen, or use libdeflate. That was not timed, as these objects had no CRC.

## Two losses against 0.7.0

On a quiet machine `--shared` gave 604 MB/s against 0.7.0's 777, and one shared gzip file 159 against 212, with no more CPU. The list's fixed delays were suspected, but files on a disk were listed in 20 ms.

- **Closing an inotify watch waits for up to 20 ms.** Every opening of a large file on tmpfs began a watch, and the stripes' checksums open a file once for each stripe, though they never ask the watch.
  They now open it without one, as do the looks at a local file's ends and compression. Readers keep theirs.
- **The node with the one compressed file expected a quarter of it,** and made its buckets for that. By the code, buckets that outgrow a chunk are dealt again one at a time, and four threads were indeed no quicker than one.
  It now expects at least a mean file. Where sizes differ widely, that is still too little.

Seconds to commit for 1,000 MiB of `urls` on tmpfs, on four nodes of four cores. The builds took turns, at a load of about 100 on 32 cores, so compare within a row. Median and range of three.

| Input | 0.7.0 | Before | No idle watches | And buckets for the whole file |
|---|---|---|---|---|
| 32 files | 2.23 (2.20-2.33) | 2.92 (2.77-3.12) | 2.01 (1.85-2.03) | 2.02 (1.97-2.11) |
| Of that, listing | | 0.98 | 0.29 | 0.31 |
| One gzip file | 7.4 (7.1-7.7) | 8.9 (8.7-11.8) | 8.6 (8.4-10.4) | 6.3 (6.3-8.3) |

At a load of 180 the 32 files took 5 to 6.5 s with every build. Nodes of one thread gain nothing from the second change: 8.8 s (8.0-9.3) against 8.9 (7.6-8.9).

On a quiet machine, in turns with 0.7.0, 32 files then gave 774 MB/s (742-790) against 744 (738-747), and one gzip file 247 (230-253) against 207 (179-208).

The first guess for gzip was that sorting no longer overlaps inflating. Merged runs for such a file (6e38dcc4) took 8.9 s against 10.5, but the right estimate took 6.8 in the same turns. On one thread they took 7.8 s against 6.6.

## Not built

- **One download of a cut object,** by cutting where its parts end and joining their hashes. An object that was uploaded whole has no parts.
- **Checking a cut file on tmpfs as an object is checked.** That would delete the stripes, but would not notice a file that was rewritten between the listing and the first read.
