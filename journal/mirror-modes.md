# The three mirror modes

A job commits in the spread state, after one trip for each key. Should it then be mirrored, and when? All three
answers are built. `bench/fault_timing.py` ran them on 2 GB of `urls`, on 16 nodes at 5 Mbit/s, and
`bench/loss_odds.py` counted fatal pairs from the placements that `ls` shows. The first four rows are from
builds that always packed fully. With lighter packing on busy cores the commits took 86 to 92, 93 and 170 s.

| | `never` | `after-commit` | `before-commit` |
|---|---|---|---|
| Committed, s | 76, 76, 77 | 77, 79 | 157, 159, 165 |
| Mirrored, s | | 188, 192 | the same |
| Bytes to commit, MB | 493 | 493 | 1,167 |
| Bytes in all, MB | 493 | 1,233 | 1,167 |
| Disk when settled, MB | 2,210 | 1,440 | 1,440 |
| Reading all with no fault, s | 145, 156 | 120, 127 | 128 |
| Reading all while a machine is down and repaired, s | 156 | 165, 181 | 171 |
| Reading one part of the lost machine, s | 12 to 16 | 1.2 to 4.6 | 1.5 to 4.3 |
| Two copies are back, s | 24, 26 | 70, 70 | 67, 70, 78 |
| Pairs of 16 machines that lose keys | 100% | 20% | 20% |
| Pairs of 100 machines, with 79 ranges | 96% | 1.6% | 1.6% |

**`after-commit` stays the default.** It commits as early as `never`, and ends as safe as `before-commit`, for 6% more
bytes than that: it needs spares, and `before-commit` does not. A mirrored table also takes less disk, because the
runs are packed more lightly than segments.

In those runs the mirror cost more than the job itself, 0.36 of the input against 0.25, because segments travelled as
stored. [mirror-transfer.md](mirror-transfer.md) tells how that was cut.

## Repairing a spread table

A lost machine was an origin of every range, so all ranges are left with one copy. Two repairs were measured.

| | Two copies are back | A lost part is read | Reading all |
|---|---|---|---|
| Copy every segment whole, beside the rebuilds | 129 s | 25 s | 217 s |
| Rebuild first, then send only the lost origin's keys as spares | 24, 26 s | 12 to 16 s | 156 s |

The second replaced the first in the commit "Repair a spread table with spares, after its rebuilds" (9365b5e). A
`never` table now stays spread after a repair.

The aim was reads that carry on at once, and two copies within twice the job's time. Repair meets it in both states.
Reads meet it when mirrored. When spread, readers of the lost machine's sixteenth wait 4 s for the verdict and 6 to 9 s for
the rebuilds.

A mirrored table is repaired more slowly than a spread one, because only the three partners hold the lost segments.
Larger groups would be faster, and would make more pairs fatal.

## Figures of 0.3.0

| | `never` | `after-commit` (default) | `before-commit` |
|---|---|---|---|
| State | spread | spread, then mirrored | mirrored |
| Committed after | 67 s | 67 s | 116 s |
| Mirrored after | | 122 s | 116 s |
| Wire to commit / input | 0.24 | 0.24 | 0.43 |
| Wire in all / input | 0.24 | 0.45 | 0.43 |
| Disk / input | 1.19 | 1.19, up to 1.62 during the mirror, then 0.86 | up to 1.58, then 0.86 |

That is 2 GB of URLs on 16 nodes with `bench.rig --mbit 5`, one run each. On such a thin link the mirror is repacked,
and takes 0.20 of the input for URLs and 0.14 for CDX lines, and less among fewer nodes. On a fast link it goes as
stored, and about doubles the bytes.

| Seconds from the loss | Spread | Mirrored |
|---|---|---|
| To the first byte of a part that the machine held, if it refuses connections | 0.1 to 0.2 | |
| The same, if it is silent | 0.7 to 0.8 | 0.1, 0.2 |
| To the last byte of such a part | 0.3 to 3.1 | 0.3, 1.0 |
| The same for another part | 2.6 to 4.4 | 2.6 |
| Until every key has two copies; the job took 69 to 72 | 14 to 26 | 71 |
| To read the whole table, 16 parts at a time, beside the repair | 150 | 165 |
| The same with no fault | 136 | 120 |

The spread column has six runs. The mirrored column and the last two rows have one, and where they meet it is of 0.1.0.

Of 16 machines, all 120 pairs were fatal to a spread table, and 24 to a mirrored one. Of 100, it was 4,740 and 79 of 4,950.
[stragglers.md](stragglers.md#figures-of-030) has the method.
