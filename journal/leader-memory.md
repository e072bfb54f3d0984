# A budget for the leader's memory

The leader's state was outside `--memory`. It grows with files, ranges, tables and nodes, and nothing stopped it.

## What it takes

`build/simulate_scale` tags every allocation that the real leader makes, and prints their peak beside what `MemoryBudget` has counted.
The count includes 2 KB a node for connections, which the simulation does not have.

| | Heap, MiB | Counted, MiB |
|---|---|---|
| 1,000 nodes, 6,515 ranges: peak of the first night | 17.5 | 24.8 |
| One version at rest | 10.3 | 11.4 |
| Peak of the second night | 24.0 | 33.3 |
| Two versions at rest | 15.4 | 19.9 |
| 10,000 nodes, 63,717 ranges: peak of the first night | 170 | 245 |
| One version at rest | 101 | 112 |
| Peak of the second night | 244 | 328 |

So a kept range costs about 1.4 KB, and one in a running job 2.3 KB. Planning is the tightest moment: up to a quarter
more than is counted. The first prices, of 600 B for what a segment's copies share, were 16% too low at rest.

## Options

| Option | Why, or why not |
|---|---|
| Measure the heap | The leader shares its heap with sorts and buffers. Tagging costs 16 B an allocation, and tells nothing before the memory is taken |
| Keep the file index on disk | Every decision reads it. At 1.4 KB a range, the default 1 GiB holds 190,000 ranges without that |
| **Counts times prices, and refuse new work** | Chosen. It can answer before a job starts |

The first two were not built.

The limit is a quarter of `--memory`, which is the spill buffers' share, and the node takes what the leader holds from those. Within it:

- A new table is cut into no more ranges than leave room for a night beside two versions and their layers. Leaving the layers out was a
  mistake that a test caught: the fourth night was refused. With 3 GiB the cap is 88,000 ranges at 10,000 nodes, above what 300 TB wants.
  It bites on small nodes: 1,000 of 64 MiB get one range each for 3 TB.
- A job reserves its peak when it stores its plan. It waits if only other jobs are in the way.
- A job or load that cannot fit is refused, if possible at submission. A load whose chunks pass the limit is ended.
- The list of a version's input files is left out if it does not fit, which only costs the next night its shortcut.
- Full reports of cleared jobs take at most an eighth; older ones are abridged.
- What is stored is always opened whole, even above the limit.

A version at rest also kept three map entries for each node, 3.5 MB at 10,000 nodes by their sizes. It now keeps only its packed report.

## On real processes

Four nodes of 64 MiB took tables of three keys until one was refused, after about 1,925. The leader's node had peaked at 33.7 MiB, and the others at 25 to 26.
With 120 tables removed, a job of 300 MiB committed, and the leader's node peaked at 40.6 MiB. One run.

## Left over

- Below about 256 MiB the spill buffers have less than a quarter to give, 2.75 MiB at 64 MiB. The rest comes out of the slack in the fixed 38 MiB.
  A full leader beside the hardest keys of `tests/test_memory.py` was not tried.

## Old jobs' records

Release 0.4.0 kept every job's record, at about 1 KB, and so refused all jobs after about 16,100 on nodes of 64 MiB. A record has two uses after
its job: it lets the job's files go, since files of an unknown job are never deleted, and it holds the request id.

| Option | Why, or why not |
|---|---|
| Drop old records outright | A node that was away keeps their files for ever, and a late retry of a `merge` adds its keys twice |
| Drop by age | A cluster with a job a second still fills up |
| **Drop by size, and keep 16 bytes of each** | Chosen. Records get an eighth of the leader's share, and ids with hashes of request ids a sixteenth |

Only the last was built. When files of such a job turn up, the leader makes a stub record in its own copy, so clearing away needs no second path.
