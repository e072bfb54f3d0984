# One gzip file, a client's files and an HTTP upload

In 0.3.0 these went from submit to commit at 75, 120 to 200, and 80 to 120 MB/s. All figures here are for 629 MB of URLs, on a 32-core
machine under a load of 50 to 340 from other work. CPU times can be compared, and wall times only within a row.

## Rooflines

| Pass | CPU s a GB | Spreads over |
|---|---|---|
| Unpacking gzip | 1.6, or 2.1 with reading, checking and writing runs | One core a file |
| Packing chunks with zstd, and their digest | 5.5 | The client's cores, or those of the node that takes the upload |
| Storing two copies | 2.2 | All nodes |
| The job itself | 13 to 15 | All nodes; but for one gzip file, about 9 fall on its one origin |

So one gzip file cannot pass about 480 MB/s, nor about 115 on one-core nodes. An upload to a one-core node cannot pass about 180.

## What was wrong

- Each thread built a chunk of its own, and there were about as many chunks as threads. So all were finished together, and nothing was sent
  until everything had been read. Now all threads pack frames for one chunk, and whoever finishes it sends it.
- A client had one reader for all its files. It now has up to eight. This was not timed by itself.
- Both holders unpacked a chunk to check it. A chunk now ends with a checksum of its stored frames.
- Files travelled in pages of 40 KiB, and the thread switches for each cost more than its bytes. A page now lasts about 2 ms, up to 256 KiB.
- An HTTP body went to disk, and then two threads packed it. It is now stored as it arrives, by up to two threads a core. The job is
  submitted only after HTTP has seen the body's end. Packing to disk meanwhile and sending afterwards would have kept a broken upload out of
  the catalogue altogether, but overlaps less, and was not built.

| Nodes' CPU for `load`, s | Three runs |
|---|---|
| Before | 3.3 to 4.0 |
| With the checksum | 2.3 to 2.9 |
| And larger pages | 1.3 to 1.8 |

In the quietest minute that `load` took 0.8 to 1.1 s. Under a load of 180 it took 2.9 to 4.8 s, against 4.4 to 6.1 before.

`python3 -m bench.input_paths_bench`, four nodes of four cores. MB/s as median (range) of three in turns, and then CPU seconds a GB:

| | 0.3.0 | Before | After |
|---|---|---|---|
| Shared, plain | 337 (258-431), 14.3 | 341 (251-386), 14.3 | 341 (243-414), 13.1 |
| Shared, gzip | 100 (76-108), 20.4 | 122 (105-150), 17.4 | 132 (119-133), 16.1 |
| Client, plain | 144 (120-190), 24.7 | 149 (116-171), 23.2 | 124 (120-161), 23.9 |
| Client, gzip | 91 (87-109), 32.6 | 116 (107-154), 31.0 | 148 (140-174), 26.2 |
| HTTP, plain | 102 (95-104), 29.1 | 108 (99-108), 31.1 | 187 (167-205), 24.6 |
| HTTP, gzip | 53 (43-61), 30.3 | 61 (51-86), 26.8 | 70 (66-113), 25.6 |

On eight one-core nodes, against 0.3.0: shared gzip 79 against 78, a client's file 99 against 97, and HTTP 79 against 60. A client's plain
file shows no gain in either. The client got only one or two cores on this machine, and packing was then the limit.

## What did not help, or was not built

- **A thread that unpacks gzip ahead of the sort** ("Try unpacking a large file on a thread of its own"). With four threads the sort took
  2.9 to 3.0 ns a byte, against 2.5 to 2.8 without it, and 2.1 to 2.4 for only reading and writing.
- **Unpacking one member on several cores.** It needs a second decoder and more CPU in all, so four cores that also sort would gain little.
- **Every node unpacking a shared gzip file, and keeping its share.** One node reads each split, or the byte counts would mean nothing.
- **Sorting chunks while later ones arrive.** A job fixes its input before it starts. Sorting a plain file took a quarter of its job's time,
  and about a tenth of the time from a client, which bounds the gain.

## A killed upload in the way

An upload holds its place in its table's queue, and a killed client's place was given up only when its pin lapsed. The next job waited 28 s on
loopback. A wait of 203 s was reported too, but did not come back in three tries (from a pipe, from files, and over HTTP, which took 0.1 s).

Letting the next job pass would break the order of commits if the client were only slow. Ending a load as soon as its connection closes would
fail it on any reset. So it ends once its connection has closed, a renewal is 2 s overdue, and another job waits: 7 s at most. A client whose
machine goes silent still has its 30 s.
