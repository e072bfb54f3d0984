# The size of the source

A review of 0.3.0 found 540 tuning constants, 102 of them durations, and 36 assertions in 38,000 lines.
`scripts/code_size.py COMMIT` takes such counts the same way each time, so that later work can be compared with it.

It reads the `.cpp`, `.h` and `.proto` files of `src/`. Lines include comments and blank lines. A constant is a
`constexpr` number or duration named `kSomething`. That takes in values fixed by a format, and leaves out bare
literals and members' defaults, so a constant that merely loses its name is no gain. A duration has a `chrono` type or
a name that ends in a unit of time. An assertion is a call of `invariant`. Tests count only in the last column.

The review's rule is not known. Every `constexpr` line with such a name gives 631, and only those set to a plain
literal give 485. The rule in use gives 560.

## Release 0.3.0 (7170145)

| Folder | Files | Lines | Constants | Durations | Files with durations | Assertions | Test lines |
|---|---|---|---|---|---|---|---|
| base | 24 | 1,081 | 3 | 1 | 1 | 1 | 213 |
| catalog | 32 | 2,525 | 38 | 20 | 5 | 1 | 179 |
| cli | 29 | 1,693 | 7 | 2 | 1 | 0 | 0 |
| client | 37 | 2,486 | 48 | 24 | 9 | 0 | 360 |
| cluster | 21 | 1,605 | 31 | 17 | 7 | 0 | 371 |
| exchange | 40 | 3,014 | 41 | 0 | 0 | 5 | 1,379 |
| export | 12 | 465 | 5 | 0 | 0 | 2 | 159 |
| format | 20 | 1,636 | 35 | 0 | 0 | 3 | 600 |
| gen | 7 | 409 | 5 | 0 | 0 | 0 | 73 |
| http | 18 | 1,215 | 25 | 8 | 5 | 0 | 0 |
| input | 20 | 1,402 | 17 | 0 | 0 | 3 | 483 |
| job | 40 | 3,358 | 39 | 2 | 2 | 3 | 1,711 |
| leader | 22 | 2,371 | 11 | 4 | 2 | 0 | 190 |
| load | 14 | 645 | 12 | 4 | 3 | 1 | 65 |
| mirror | 9 | 501 | 13 | 3 | 1 | 1 | 217 |
| net | 32 | 2,705 | 36 | 8 | 6 | 14 | 856 |
| node | 52 | 3,792 | 42 | 17 | 9 | 0 | 365 |
| protocol | 16 | 1,479 | 20 | 5 | 4 | 1 | 49 |
| sorter | 35 | 2,071 | 42 | 1 | 1 | 0 | 147 |
| strings | 8 | 719 | 9 | 0 | 0 | 0 | 272 |
| text | 41 | 3,903 | 81 | 0 | 0 | 0 | 0 |
| All | 529 | 39,075 | 560 | 116 | 56 | 35 | 7,689 |

## Release 0.4.0

| Folder | Files | Lines | Constants | Durations | Files with durations | Assertions | Test lines |
|---|---|---|---|---|---|---|---|
| base | 26 | 1,242 | 5 | 1 | 1 | 1 | 257 |
| catalog | 43 | 3,440 | 43 | 20 | 5 | 1 | 423 |
| cli | 33 | 2,244 | 9 | 3 | 2 | 0 | 0 |
| client | 49 | 3,474 | 62 | 28 | 10 | 0 | 361 |
| cluster | 36 | 2,791 | 49 | 29 | 12 | 0 | 392 |
| delta | 13 | 1,250 | 12 | 0 | 0 | 3 | 344 |
| exchange | 50 | 3,698 | 54 | 0 | 0 | 5 | 1,493 |
| export | 19 | 928 | 7 | 0 | 0 | 2 | 159 |
| format | 28 | 2,388 | 51 | 0 | 0 | 4 | 668 |
| gen | 9 | 670 | 9 | 0 | 0 | 0 | 173 |
| http | 39 | 2,992 | 48 | 12 | 6 | 0 | 49 |
| input | 41 | 3,298 | 56 | 0 | 0 | 3 | 896 |
| job | 58 | 5,484 | 57 | 3 | 3 | 11 | 1,000 |
| leader | 32 | 4,136 | 26 | 1 | 1 | 13 | 275 |
| load | 15 | 790 | 12 | 4 | 3 | 1 | 144 |
| mirror | 11 | 561 | 13 | 3 | 1 | 1 | 370 |
| net | 36 | 3,336 | 44 | 15 | 7 | 14 | 1,084 |
| node | 74 | 5,599 | 62 | 22 | 12 | 0 | 506 |
| protocol | 16 | 1,932 | 35 | 18 | 4 | 1 | 106 |
| s3 | 10 | 852 | 13 | 4 | 2 | 1 | 42 |
| simulation | 14 | 1,742 | 9 | 4 | 2 | 2 | 1,297 |
| sorter | 37 | 2,222 | 47 | 1 | 1 | 0 | 187 |
| strings | 9 | 796 | 9 | 0 | 0 | 0 | 272 |
| text | 45 | 4,277 | 92 | 0 | 0 | 0 | 61 |
| All | 743 | 60,142 | 824 | 168 | 72 | 63 | 10,559 |

Without the simulation, which only tests and benchmarks use, the source grew by 49% and its constants by 46%. So the aim of fewer constants is missed. Most of the growth is
new capability: versions, later nights, S3, the CDX server, racks, moves, relays and an inflater. Of the exchange's aids for slow nodes only the head start went
([owner-health.md](owner-health.md)). The byte bound without an escape took 620 lines more than the one with, mirror copies have two forms, and four windows still limit one link.

## Release 0.5.0

| Folder | Files | Lines | Constants | Durations | Files with durations | Assertions | Test lines |
|---|---|---|---|---|---|---|---|
| base | 34 | 1,888 | 23 | 5 | 2 | 2 | 459 |
| catalog | 43 | 3,532 | 46 | 22 | 6 | 1 | 423 |
| cli | 35 | 2,430 | 9 | 3 | 2 | 0 | 0 |
| client | 53 | 3,954 | 68 | 28 | 10 | 1 | 363 |
| cluster | 36 | 2,933 | 47 | 27 | 13 | 0 | 392 |
| delta | 18 | 1,626 | 15 | 0 | 0 | 2 | 416 |
| exchange | 54 | 4,620 | 78 | 7 | 4 | 6 | 1,882 |
| export | 19 | 966 | 8 | 1 | 1 | 2 | 159 |
| format | 30 | 2,727 | 56 | 0 | 0 | 4 | 750 |
| gen | 9 | 670 | 9 | 0 | 0 | 0 | 173 |
| http | 44 | 3,383 | 54 | 12 | 6 | 0 | 49 |
| input | 45 | 3,716 | 61 | 1 | 1 | 3 | 1,068 |
| job | 60 | 5,788 | 60 | 3 | 3 | 11 | 1,038 |
| leader | 42 | 5,094 | 34 | 3 | 3 | 14 | 524 |
| load | 14 | 828 | 12 | 4 | 3 | 1 | 144 |
| mirror | 11 | 569 | 13 | 3 | 1 | 1 | 369 |
| net | 34 | 3,314 | 40 | 13 | 6 | 14 | 1,126 |
| node | 72 | 6,189 | 59 | 19 | 11 | 1 | 907 |
| protocol | 14 | 1,918 | 20 | 12 | 2 | 1 | 72 |
| s3 | 10 | 971 | 18 | 4 | 2 | 1 | 67 |
| simulation | 16 | 1,920 | 9 | 4 | 2 | 2 | 1,419 |
| sorter | 35 | 2,172 | 45 | 1 | 1 | 0 | 187 |
| strings | 9 | 796 | 9 | 0 | 0 | 0 | 272 |
| text | 50 | 5,272 | 120 | 0 | 0 | 0 | 73 |
| All | 787 | 67,276 | 913 | 172 | 79 | 67 | 12,332 |

The aim was fewer lines and constants than 0.4.0, which at fe4677d had 60,194 and 826. **It is missed:** lines grew by 12% and constants by 11%. `net`, `exchange`, `job`, `leader` and `node`
together have 25,005 lines and 271 constants, against 22,282 and 244.

The path probe, the watchers, the summonses, `job/holdups`, the early recovery files and the staggered start are gone. But what replaced them is no smaller, and the three byte budgets and the origins'
sessions remain. Other growth is takedowns, CDX paging, many small files, direct I/O, and a second text model beside the one that 0.4.0's files need.

## Release 0.6.0

| Folder | Files | Lines | Constants | Durations | Files with durations | Assertions | Test lines |
|---|---|---|---|---|---|---|---|
| base | 34 | 1,924 | 24 | 5 | 2 | 2 | 473 |
| catalog | 43 | 3,546 | 46 | 22 | 6 | 1 | 467 |
| cli | 35 | 2,441 | 9 | 3 | 2 | 0 | 0 |
| client | 53 | 3,994 | 68 | 28 | 10 | 1 | 363 |
| cluster | 36 | 2,927 | 47 | 27 | 13 | 0 | 392 |
| delta | 27 | 2,598 | 23 | 0 | 0 | 3 | 668 |
| exchange | 53 | 4,517 | 76 | 7 | 4 | 6 | 1,876 |
| export | 19 | 966 | 8 | 1 | 1 | 2 | 159 |
| format | 30 | 3,051 | 67 | 0 | 0 | 4 | 822 |
| gen | 9 | 670 | 9 | 0 | 0 | 0 | 173 |
| http | 44 | 3,383 | 54 | 12 | 6 | 0 | 49 |
| input | 45 | 3,801 | 63 | 1 | 1 | 3 | 1,112 |
| job | 58 | 5,624 | 56 | 2 | 2 | 10 | 1,230 |
| leader | 44 | 4,926 | 29 | 1 | 1 | 13 | 527 |
| load | 16 | 1,028 | 16 | 5 | 4 | 1 | 229 |
| mirror | 11 | 569 | 13 | 3 | 1 | 1 | 369 |
| net | 30 | 2,813 | 30 | 12 | 5 | 8 | 1,184 |
| node | 70 | 6,121 | 55 | 19 | 11 | 1 | 1,030 |
| protocol | 14 | 1,964 | 22 | 14 | 2 | 1 | 72 |
| s3 | 10 | 971 | 18 | 4 | 2 | 1 | 67 |
| simulation | 16 | 1,920 | 9 | 4 | 2 | 2 | 1,446 |
| sorter | 35 | 2,172 | 45 | 1 | 1 | 0 | 187 |
| strings | 9 | 785 | 9 | 0 | 0 | 0 | 272 |
| text | 50 | 5,398 | 127 | 0 | 0 | 0 | 73 |
| All | 791 | 68,109 | 923 | 171 | 76 | 60 | 13,240 |

**The source grew again,** by 833 lines and 10 constants over 0.5.0. `net`, `exchange`, `job`, `leader` and `node` lost 1,004 lines and 25 constants, and have 24,001 and 246. That is still over 0.4.0's 22,282 and 244.
[a-smaller-leader](a-smaller-leader.md) and [smaller-wire](smaller-wire.md) have what went, and what each further removal would have cost. The growth is the sieve (about 970 lines in `delta`), a codec for CDX fields, and uploads that go round a stalled node.

## After 0.7.0: what stands in the way of 92,000 lines

At 6085cb1e the source had 101,422 lines, and with backup, `diff` and the redesigns about 105,300. **The limit is missed.** One search for code that could go at no cost found under 100 lines.

| Looked for | How | Found |
|---|---|---|
| Functions that the program never reaches | A build with `-O0 -ffunction-sections`; the objects' symbols against the program's | 9 of ours. `unpack_frame` had no caller, nor had `first_ordinal_of`. The rest stay: three `seek_position`, which only tests and fuzzers call, `Network::port`, `OutgoingFile::append`, `Store::scrub` and `disk_pace::forget` |
| Inline functions, members and constants without a use | Counting names | Two getters, which went |
| Fields of messages that are only read or only written | Counting names, so a common name can hide one | `crashed_unnamed`, which reports of 0.3.0 have |
| Repeated runs of six lines | Comparing text and shape | 100 pairs, none the same to the letter. Those that were read are lists of fields, constants or includes |
| Plumbing that is written twice | Reading `cli`, `client`, `load`, `base`, `s3` and half of `cluster` | A client for each command, three pauses that a stop ends, a pool of threads and a hex encoder. Each now exists once |
| Switches that are off by default | Searching for `getenv`, `#if` and constant flags | `PREFIXSORT_HASTE`, which says what it is for, and two variables of the simulation. Fields of option structs were not audited |

A second audit removed `seek_position` and [planning while reading](planning-while-reading.md), about 260 lines in all. Among the flags that default to off, only tests set `ReadAheadOptions::at_once` and `tiny`.

Two guesses were wrong. The command line and HTTP do not each build requests and JSON: `client` does that. And uploads and loads are one class.

What was read is dense, and most of it answers some fault or promise. So 12,000 lines can go only with a feature or by a redesign. The candidates, with their whole sizes:

| Mechanism | Lines |
|---|---|
| Listing input: `input/listing`, `node/listing` and the three surveys | 3,550 |
| etcd beside the keepers: `catalog/etcd`, `cluster/etcd_*` and beacons | 2,540 |
| Readers of old key files, `format/legacy`, which stored data needs | 1,390 |
| Agreeing on the cluster file outside the catalogue | 1,520 |
| The OutbackCDX routes | 570 |

## A third search, by reading

At b99ac447 the source had 105,485 lines. The guess was that the folders which nobody had read for this would hold logic written twice, and mechanisms that the redesigns had replaced. **It was wrong.**
This search alone leaves 103,415 lines, so the limit is missed by 11,415. Every file of `src/` but the `_test.cpp` ones, with the tests' helpers and the status page, makes 105,158, from 107,253.

| Change | Lines |
|---|---|
| `simulation` moved to `tests/`. The program never linked it. **Nothing was deleted** | 1,992 |
| One class streams gzip, for exports and for CDX answers | 32 |
| Three functions define the commands' numbers, settings and repeated options | 17 |
| Second versions of a random id, a record's bytes, the test for a zstd header and the boot's id | 14 |
| One function asks whether a leader answers, in place of three | 9 |
| `OutgoingFile::append`, which had no caller | 7 |

So 79 lines really went. A longer path in a comment added one.

| Looked for | How | Found |
|---|---|---|
| Logic written twice, and replaced mechanisms | Reading `http`, `cli`, `cluster`, `export`, `protocol`, the listing of input, about half of `node` and `catalog`, and a third of `job`. Of `leader`, only the surveys were read | The rows above |
| Repeats that layout or names hide | Runs of 42 tokens, with local names and strings as wildcards | 26 pairs of four lines or more, and none over seven. Of the 100 pairs of six lines, none is the same to the letter |
| Fields of messages that are only read or only written | The accessors among the symbols of a build with `-O0`, so by type. Setters of strings are always inlined, and were searched by name | `crashed_unnamed` again, and `BackupStep.list`, which only selects the step |
| Code for old programs | Every comment that names a release | None, since releases refuse each other's connections. All of it opens what they stored: files, records, cluster files, resume keys and jobs that were left open |
| One survey of input in place of three | Reading them | They take 711 lines, and answer different questions: whether machines agree on one list, whether nodes' own lists overlap, and which files the base has. The other 2,857 lines of listing serve all three |

These could still go, each at a price. None was tried.

| What | Lines, roughly | Price |
|---|---|---|
| Going on with jobs that 0.7.0 or earlier left open: `unproved_` and `may_lack_lifted_keys` in `input_survey`, and branches in `job_queue`, `running_job`, `matches` and `node/listing` | 60 | Such jobs would have to be submitted again, though a job is promised to outlive a restart |
| Merged runs beside packed ones: `source_runs.h`, and parts of `sorting`, `origin_slice` and `signposts`. They are also why key files of version 1 are still written | Some hundreds | Small inputs, later nights and long keys use them, and stored runs need the reader |
| Two clients of HTTP over TLS, in `s3/call.cpp` and `etcd_connection.cpp` | 30 | They differ in trust, time limits and the counting of bytes |
| Eight strict parsers of a number | None | A shared one is as long as what it saves |

All five mechanisms of the table before this section come to 9,570 lines. So the limit would be missed even without them all.
