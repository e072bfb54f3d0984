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
