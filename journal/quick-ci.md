# CI in 20 minutes

`.ci/run` took 36 minutes on a new machine with 32 cores. Its stages ran one after another, and each either filled the cores or mostly waited.
The parts below were timed on such a machine under a load of 30 to 200, so they are noisy and on the long side. The whole is worked out from them.

## Compiling

CI builds the code three times and two old releases, and runs clang-tidy. One cold `make tools` took 71 minutes of CPU.

| Each with the ones above it | CPU seconds for 14 files, every 40th |
|---|---|
| As it was | 118 |
| fmt compiled once, not in each of 492 files | 77 |
| A precompiled header: the standard library, fmt, protobuf and JSON, with their usual templates instantiated | 61 |
| `messages.pb.h` in it too | 52 |

A header without JSON saved the four largest of six files only 3 to 14%. [Earlier](building.md#precompiled-headers) such a header was turned down for two reasons, which both still hold.
It keeps checkouts from sharing ccache, so it is used only where there is no ccache. It hides missing includes, so clang-tidy runs without it.
The old releases get the same header and the same fmt, on their own unchanged source.

The surprise was clang-tidy 19: 167 s for those files, more than the compiler. It searches the system headers and then drops what it finds there. Version 22 passes them over, and took 50 minutes of CPU
for all files, where the sample gives 116 for 19. It has every check that 19 ran, and 19 more. Four of the new ones are off, for the reasons in `.clang-tidy`.

Not tried: joining files into one unit, since names in unnamed namespaces would clash, and less optimisation, since CI should test the program that users run.

## Testing

| Stage | Seconds, added up | Longest | At once | So it should take |
|---|---|---|---|---|
| 10 timed tests | 115 | 16 | 4 | 1 min |
| 12 stress cases | 540 | 138 | 3 | 3 min |
| 1,191 end-to-end tests | 4,200 | 253, for one file | 16, from 8 | 4.5 min |
| 17 fault tests, with 107 clusters | 710 | 81 | 3 | 4 min |
| Unit tests | 640 | 157 | all | 2.5 min |
| 471 other cases | 16,000 | 395 | up to 64, from 32 | 5 to 6.5 min |

pytest-xdist hands out runs of neighbouring tests, so one worker could get most fault tests. `tests/ordering.py` now hands out each long test alone, longest first, and a file's
short tests together, so that they share its fixtures. All fault tests at once would hold 107 clusters' disks in memory, so they are a stage of their own, with at most 62.

A case takes 0.37 cores on average, and only a few take more than one. Weighing each by its CPU was planned and dropped, because the disk runs out first: three etcd members set aside 630 MB.
So the default is two a core, and at most one for each free GB beyond 8. Under that load none of the 483 cases failed.

## The order

| In turn | Minutes | Meanwhile, on cores that would be idle |
|---|---|---|
| Packages, `make tools` | 2.5 | |
| Timed tests, then stress cases, each without other tests | 4 | Old releases (about 45 minutes of CPU) |
| End-to-end, fault and unit tests | 4.5 | The sanitizers' builds (53 and 34, from 19 files) |
| Cases, and the sanitizers' tests on a quarter of the cores each | 6.5 | Linters (50) |

That makes 17.5 minutes, and about 450 minutes of CPU, which is 14 on each core. Only compilers and linters run at idle priority, since a starved test may miss a time limit.

A fresh clone of 452717d then took 18.1 minutes with no compiler cache, on a machine that had the packages already.

## The case that gave up

`leader-restart-accepts-crlf-list` once saw only 45 of 50 ranges updated after 100 s. That recurred in 2 of 90 runs. The guesses were a job that waited for bytes, or ranges
that were updated by heads. Both were wrong: the logs showed that the job had ended rightly within 30 s, and that the missing ranges had been ordered anew.

The case's links carry 1 Mbit/s and are full of second copies, so the leader sometimes finds an origin slow and does without it. The base has no mirror yet, so the ranges that only that node holds
cannot be updated. That is as designed, but the case counted only the log lines of updates. It now counts both kinds, with the same trigger, limits and verdict.
It then held in 100 runs of 100, five of which had a range that was never updated. On 0.6.0 it still shows its bug.

## A tier of three minutes

Each folder's unit tests were one process, so the stage took as long as its longest folders: 108 s for `cluster` and 106 s for the simulations, on 20 shared cores. With a process for each test it took 32 s.
That also ends the simulations' one limit of 600 s, which they had passed under load.

The cases were in folders named for their testers' themes, such as `operator` and `history`. They were dealt to parts of the system by the words in their names, so a few lie in a neighbouring part.
`scripts/test --quick PART` runs the unit tests beside that part's cases of up to 100 s.
