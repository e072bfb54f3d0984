# Unpacking gzip

## The problem

Archives keep their CDX files in gzip, and a node that sorted them spent most of that time in zlib: 3 to 4.6 ns a byte,
against 1 to 2 for all the rest of the sort. And one thread unpacked all of a node's files, however many it had.

All figures are from a 32-core AMD EPYC virtual machine under a load of 50 to 70, so compare only within a row.

## Which inflater

`build/inflate_bench FILE...`: MB of output for each CPU second, with checksums. Median (range) of five, in turns.

| 500 MB, `gzip -6` unless stated | zlib 1.2.13 | libdeflate 1.14 | ISA-L 2.30 | **Ours** |
|---|---|---|---|---|
| `urls` | 218 (209-239) | 464 (436-491) | 540 (458-577) | 445 (405-478) |
| `urls`, `gzip -1` | 230 (207-262) | 529 (471-553) | 521 (483-564) | 513 (457-572) |
| `cdx` | 325 (299-359) | 674 (610-784) | 592 (576-691) | 643 (588-714) |
| `cdx`, sorted | 406 (330-425) | 775 (723-860) | 694 (606-800) | 733 (700-823) |
| `cdx`, bgzip | 388 (346-419) | 738 (714-841) | 815 (667-897) | 717 (646-810) |
| Real URLs, 45 MB | 669 (614-723) | 1,870 (1,726-1,870) | 1,870 (1,547-2,040) | 1,662 (1,547-1,662) |

Only our column includes reading the file and a copy to the caller.

- libdeflate needs a whole member in memory, and an ordinary `.gz` file is one member of gigabytes. It could have served
  ZipNum and BGZF only, with zlib beside it for the rest.
- Debian has ISA-L only as a shared library, and the binary must need only libc. Loading it where it is found would make
  the speed depend on the host, and would keep two decoders.
- So `src/input/inflater.cpp` is our own: 1.8 to 2.5 times as fast as zlib, and at most 18% behind the best library.
  The price is about 470 lines that parse users' bytes. Tests give it and zlib 25,000 damaged streams, and both must give the
  same text or both refuse. The CRC is libdeflate's.

**Wrong guess:** that the choice between a literal and a match, which is hard to predict, was the limit. A loop with no
such branch looks up a distance for every literal too. It ran at 0.60 to 0.85 of libdeflate's speed, against 0.89 to 0.97.
It is in the commit "Try inflating with no branch between literals and matches".

## Several readers, and chunks of the right size

A node's threads took turns with one reader. Now up to eight read at once, each its own file. zstd files stay with one
reader, since a node has memory for one window.

Chunks were planned from the files' stored size, so compressed input outgrew the plan. That gave more runs, more fresh
pages and, at the limit of 16 runs, a merge. The plan now follows the ratio of text to stored bytes as it is read.

`build/write_runs_bench`, 500 MB of `cdx`, ns a byte, medians of three in turns. Both sides have the new inflater. A single file
shows the second change alone.

| Input | Threads | Runs | Wall | CPU |
|---|---|---|---|---|
| One gzip file | 1 | 8 to 6 | 3.40 to 2.33 (best: 2.37 to 2.28) | 3.37 to 2.31 |
| | 4 | 16 to 8 | 1.79 to 2.00 | 2.29 to 2.41 |
| | 16 | 16 to 9 | 4.27 to 3.06 | 4.40 to 3.01 |
| 16 gzip files | 4 | 16 to 9 | **2.75 to 1.02** | 3.39 to 3.75 |
| | 16 | 16 to 14 | **2.81 to 1.22** | 3.41 to 4.11 |
| 16 plain files | 4 | 8 to 8 | 0.50 to 0.37 | 1.16 to 1.26 |
| | 16 | 16 to 12 | 0.93 to 1.14 | 1.46 to 1.98 |

The rise in CPU is nearly all the kernel's, and the time for fresh pages varied fourfold from run to run. So the two slower rows
are not explained. The sure gain from the second change is fewer runs for the exchange to merge.

A thread that unpacks ahead [gained nothing](uploads.md). With two threads, one already unpacks while the other sorts, and one gzip
file then takes little longer than unpacking it does (1.8 to 2.0 against 1.6). Going faster means unpacking one member on several
cores, as rapidgzip does.
