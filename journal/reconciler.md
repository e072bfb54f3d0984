# One reconciler for each table

## The problem

In 0.9.0 each version had a repairer, and a rebalancer worked on families of files beside them.

- **Work followed the table.** An idle repairer answered any change with a pass over its ranges. So did the list of shared segments after each commit, and `DeletionGuard` for each deletion.
- **Passes were paid for by sleeping,** an eighth of a millisecond a range. A repairer looked idle whenever its copies in flight all ended in one turn, and then slept with a full queue: 0.3 s at 2,000 ranges in the simulation, which is 11 s at 93,000.
- **Versions had to tell one another of their copies,** since an append replaces a version sooner than a copy ends. That took `Underway`, versions kept past their death, and rounds of moves.
- "Two" was written into all of it.

## The rule

Each range has a *wanted* set of nodes, and each must hold its live files. Copy what is missing, have what stays checked, and then delete what is unwanted.

| Part | Job |
|---|---|
| `LiveRanges` | A table's versions by range, and which files are live. A range is known by a hash of its lower bound |
| `KeptVersion` | A *grade* for each range that is not as it should be, and counts of those. So health is exact, and costs nothing to ask |
| `Reconciler` | A queue for each sender, by urgency; one task a range at a time; checks and garbage. `moves.cpp` puts one node in another's place |
| `Balancer`, `move_plan` | Choose the moves, for racks and for balance |
| `Reconcilers` | Passes each change of the file index, and of a node, to the ranges that it concerns |
| `spread_copy` | Rebuilds and recovery files, which only an unmirrored first night has |

Nothing is stored. The wanted set is the best of the present holders, and a vacancy is filled from the sender's partners when its copy starts. `DeletionGuard` reads the manifests and the index itself, and skips groups of lines that name none of the doomed files' jobs.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Must every version of a range be on the same nodes? | No, they only prefer the latest's | A night from scratch can have the same bounds on other owners, and the older version would have been moved for nothing |
| When is a target chosen? | As its copy starts | A set that is fixed in advance, as by hashing, cannot avoid a busy, slow or full node, and moves data that is well placed |
| How do nodes get their work? | The same commands, but up to 32 at once while each takes under 100 ms, and 16 MiB | Whole lists in one command were not built. They need a second way to hurry, call off and report a copy, and fix the targets early |
| What becomes of a copy whose version dies? | The range *carries* the file until it is safe | Keeping the dead version alive, as before |
| Which of three copies goes when a node returns? | The one that the current version does not use | The oldest listed, as before. That left the repair's copy behind as a layer |
| Does the mirror's sender read its file again? | No. It checks it from the disk before it sends | 0.9.0 did both, so one reading of the table is saved |

## Results

`python3 -m bench.repair` kills one of four nodes that hold 5,400 ranges of 3 KB, with and without 20 posts a second, which wait for the repair. It looks every 0.1 s, so the shortest times are rough.

| Ranges a second, with the folders in memory; two runs in turns, on a busy machine | No posts | Posts |
|---|---|---|
| 0.9.0, with a patch that cuts such ranges | 79, 185 | 63, 119 |
| Now | 3,600, 4,900 | 4,600, 4,800 |

On a disk, 0.9.0 once had 1,135 and 487: it sleeps only when its copies end together, which is likelier the quicker they are. The next table has the reconciler by itself. Before is the commit 906d4024, "Time the repair of a lost node, with and without posts", whose repairer no longer sleeps.
Each figure is the median and range of three runs in turns, on a quiet machine of 32 cores, where the three benchmarks ran side by side.

| | Before | The reconciler |
|---|---|---|
| That repair on a disk, ranges a second | 1,242 (1,226 to 1,662) | 2,152 (2,006 to 2,275) |
| The same under posts | 729 (545 to 802) | 1,618 (1,564 to 1,851) |
| The leader's thread for a merge of one line at 40,000 ranges, ms (`bench.many_ranges`) | 28 (23 to 32) | 10 (9 to 10) |
| And for a removal | 33 (25 to 39) | 15 (13 to 15) |
| A mirror of 63,717 ranges among 1,000 simulated nodes, from a change of leader on, in simulated seconds (`simulate_scale 1000`) | 255 | 252 |

Under posts the leader's thread was still busy for nearly all of that repair, with the waiting job's passes. Those went next, and in memory the thread then took 0.3 s for it. That change was not timed by itself on the quiet machine, nor were the further slots.

## Repairs

One of four machines was killed, with ranges of a few MB, on capped links. One run each, on a busy machine. The limit is the busiest sender's bytes over its link, and the time is from the end of the leader's wait for a restart.

| Seconds, and the limit | 30 Mbit/s | 200 Mbit/s |
|---|---|---|
| 0.9.0 | 7.9, 7.4 | 5.4, 4.7 |
| The reconciler | 9.5, 8.8 | 5.9, 4.9 |
| And with [fewer bytes on their way](bugs/other-tables-repair-stops-posts.md) | 9.6, 8.9 | 5.8, 4.9 |

So repairs of large ranges reach 83 to 93% of the limit. They were bound by links before, and still are. What is left there is that only a lost node's three or four partners can send.

## What went wrong

- **It is more code, not less:** about 550 lines more outside tests. The passes were the short way to know a table's health and its dead files. `LiveRanges`, `KeptVersion` and `Reconcilers`, which replace them, have about that many.
- A wrong guess: that waiting posts slow a repair by their own calls. It was the waiting job, which went over all ranges of its base at each turn of the leader, and each copy brings a turn. It now watches one range that has a single copy, and looks at all again when that is repaired.
- Files that the guard had kept were forgotten, since nothing passes over them any more. They are now listed for the next sweep.
- A move that had settled went on deleting the old copy when a job began. Now it is undone until the last moment.
- The case `move-trades-sound-copy-for-rotten` waited for the old choice among three copies. It now makes that state itself, and still shows the bug on 0.8.0.

## What is next

Three copies work under the real leader in [the simulation](real-storage-in-simulation.md): `LeaderEnv::wanted_copies` is 2 everywhere else. For an option `--copies`:

1. Keep the number in the table's record, give it to `Reconciler` with the efforts, and grade all ranges anew when it changes.
2. Have `DeletionGuard` hold that number. It holds two.
3. Have owners send a delta to all holders. Now the reconciler sends the third copy afterwards, and has the whole range read for it at both ends.
4. Give `CopySets` groups of three. A third copy now goes to any partner of the sender, and with two racks a range on three nodes never moves for balance.
5. Show `Health::short_of_copies` in `ls`, and have `job wait --mirrored` wait for it. With too few machines such ranges stay queued, and nothing says why.

An edit of the racks or a drain still grades every range anew, in one turn of the leader, and a new leader does so once. `TableManager` rests after a turn of over 50 ms for as long again.

A new leader waits 1.5 s for its lost predecessor before it repairs, though that one has been silent for 4 s by then. Counting from the silence should let a merge commit that much sooner. It was not tried.

A node that is away for a reboot is one more term in `KeptVersion::needs_copy`. `hurry`, heirs, and `Base`'s leaving and coming holders can go once appends are no longer jobs.

## A load and the reconciler undid each other

`reload-waits-for-crawling-disk` failed once in CI, and then in 1 of 32 runs, where 0.9.0 failed in none of 32. The first guesses were a stuck inventory and a wrong target for the copy. A trace, with the cores overloaded, showed it in 5 of 120.

A load has a chunk copied to a third node when a holder's disk crawls. The reconciler saw a surplus, had the two old copies checked, and deleted the new one. The load's own check of the slow disk was still running, so it copied the chunk again, every 2 s.
Now a dataset is not tidied while a load is having its copies checked.
