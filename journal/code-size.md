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
| base | 26 | 1,207 | 4 | 1 | 1 | 1 | 236 |
| catalog | 43 | 3,440 | 43 | 20 | 5 | 1 | 423 |
| cli | 33 | 2,244 | 9 | 3 | 2 | 0 | 0 |
| client | 49 | 3,378 | 61 | 28 | 10 | 0 | 361 |
| cluster | 36 | 2,775 | 49 | 29 | 12 | 0 | 392 |
| delta | 13 | 1,200 | 11 | 0 | 0 | 2 | 324 |
| exchange | 50 | 3,666 | 54 | 0 | 0 | 5 | 1,475 |
| export | 19 | 928 | 7 | 0 | 0 | 2 | 159 |
| format | 24 | 1,968 | 38 | 0 | 0 | 3 | 600 |
| gen | 9 | 670 | 9 | 0 | 0 | 0 | 173 |
| http | 37 | 2,880 | 48 | 12 | 6 | 0 | 49 |
| input | 39 | 3,132 | 54 | 0 | 0 | 3 | 786 |
| job | 60 | 5,367 | 57 | 2 | 2 | 11 | 2,513 |
| leader | 27 | 3,643 | 17 | 1 | 1 | 0 | 250 |
| load | 15 | 709 | 12 | 4 | 3 | 1 | 89 |
| mirror | 11 | 560 | 13 | 3 | 1 | 1 | 368 |
| net | 36 | 3,170 | 36 | 8 | 6 | 14 | 979 |
| node | 76 | 5,694 | 60 | 20 | 11 | 0 | 432 |
| protocol | 16 | 1,899 | 34 | 17 | 4 | 1 | 97 |
| s3 | 10 | 852 | 13 | 4 | 2 | 1 | 42 |
| sorter | 37 | 2,219 | 47 | 1 | 1 | 0 | 187 |
| strings | 9 | 796 | 9 | 0 | 0 | 0 | 272 |
| text | 44 | 4,232 | 91 | 0 | 0 | 0 | 61 |
| All | 719 | 56,629 | 776 | 153 | 67 | 46 | 10,268 |

The source grew by 45% and its constants by 39%, so the aim of fewer constants is missed. Most of the growth is new capability: versions, later
nights, S3, the CDX server, racks, moves, relays and an inflater. But the exchange's mechanisms for stragglers were not merged, the byte bound without
an escape took 620 lines more than the one with, and mirror copies now have two forms. `leader/` still asserts nothing, and its classes are tested only through real processes.
