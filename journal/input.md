# Reading input

## Listing a million files in a 64 MiB node

The usual way is to expand the pattern into a list and sort it. As a stand-in for that, Python's
`sorted(glob(...))` took 228 MiB and 1.9 s for a million 50-byte paths in one folder. The walk therefore
hands each match to a small external sort (2 MiB batches, one merge), and keeps one mark for every 256 files
to find a share. That took 6.4 MiB and 3.8 s, which includes a `stat` and an access check for each file
(`input_bench`, one EPYC core, tmpfs, three runs).

Sending the list between nodes was ruled out without trying it: a million names are far over the 256 KiB
that a node may spend on overhead. Nodes list for themselves and compare a fingerprint.

## Staying inside the input roots

Resolving a path and then opening it leaves a gap in which a link can be swapped. `openat2` with
`RESOLVE_BENEATH` closes the gap, but refuses absolute links within a root and links from one root to another,
and needs Linux 5.6. It was not built. We pin the file with `O_PATH`, ask `/proc/self/fd` where it lies, and
reopen that descriptor. Opening and reading a one-line file then takes about 20 microseconds, and the profile
is flat and in the kernel. Replacing one of the three `/proc` look-ups with `fstat` took it from 22 to 19.

A file weighs its bytes plus 4 KiB when shares are cut: 20 microseconds is what 4 KiB takes at 200 MB/s.

## Telling gzip from binary keys

Keys may hold any bytes, and one random file in 65,536 starts with `1f 8b`. Checking the method, flags, effort
and system bytes as well leaves about one in 10^11. The strict check alone would read a gzip file with a
damaged header as keys, without a word, so for names that end in `.gz` or `.zst` a header with one wrong byte
counts as damage. A test flips every bit of a small file of each kind.

## Which inflater

See [inflate.md](inflate.md).

## Speed (0.3.0)

One core of an AMD EPYC, files in memory, measured with `build/input_bench PATTERN` (after `make tools`).
Medians and ranges of three runs; the keys are from `prefixsort gen urls --bytes 512M`.

| Input | Result | Peak memory |
|---|---|---|
| plain | 6.0 GB/s (4.3 to 6.0) | 4.5 MiB |
| zstd, default level | 510 MB/s (509 to 612) | 7.1 MiB |
| a million one-line files in one folder | listed in 3.8 s (3.5 to 3.9), read in 22 s (21 to 22) | 6.4 MiB |

## Naming two missing files

A fault case found an error that named no file. The sketch of names put each file in two of 16 cells, so two missing files met in both one time in 64.
It now has eight more cells, each of which takes a file with even odds, and files that are found are taken out to free others. That is 960 bytes a listing for 768, with 32 bytes of a path for 40.
Up to three missing files were all named in 1,000 of 1,000 lists. On paper, four hash functions over the same 16 cells would still miss one time in 256, and an exact list grows with the files.
