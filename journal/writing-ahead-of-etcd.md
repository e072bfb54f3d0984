# Writing to the catalogue ahead of etcd

## The problem

Each write went to etcd, and then to the keepers. A post to [the log](the-log.md) has 3 ms in all, and etcd's round alone takes over 2.
The keepers are the authority and fence by epoch, so the first guess was that the round could simply go. But etcd turned out to do five more things:

1. It is the last copy if every keeper loses its disk, which the manual promises.
2. A keeper that is empty or far behind is filled from it.
3. Its bytes are in a job's report, which is counted just after the commit.
4. Its comparison refuses a leader that has gone back to a snapshot with its memory. The keepers did not: one with a *later* stamp of the same term passed for having the write.
5. While it has no quorum, a write reaches no keeper, so readers see nothing of it.

## The options

| Option | Verdict |
|---|---|
| etcd only elects | Loses 1, and needs another source for 2. Not built |
| Both at once, and wait for both | Not built. etcd's round stays the floor. And against 5, a visible write would lie unsettled on the keepers, which [holds up reads](bugs/unsettled-write-holds-reads.md) for 10 s |
| Every write goes ahead of etcd | Built as a patch of three lines, for the tests below. It breaks 3, and would weaken 1 for takedowns and commits, to save a job some milliseconds |
| **Only writes that ask for it, and only if every keeper takes them** | Chosen: `Term::write_ahead_of_etcd`. Only the log's benchmark calls it so far |

Such a write goes to the keepers at once. etcd gets all those of 100 ms in one transaction, and before any ordinary write or the filling of a keeper.
If one keeper lacks the write, it waits for etcd too. So a cluster with a keeper down has all of its old guarantees, and its posts take the old time.

A leader that dies usually leaves etcd behind now. Its successor used to empty etcd and write everything again. It now writes only the difference.

For 4, a keeper counts toward a write only if this leader has sent it that write. That holds for ordinary writes too, since etcd may lack what the leader wrote before it went back.

## What is given up

A write that went ahead is lost if **all** keepers lose their disks, and the leader dies within about 100 ms of confirming it.

## What it gains

`build/log_bench`, with four nodes on four cores of a quiet machine, before the log's own tuning. A later build gave 5.1 and 2.45. Each is the median of three runs, with their range.

| | One writer's median wait, ms |
|---|---|
| `--etcd-first 1` | 4.8 (4.4-6.4) |
| Ahead of etcd | 2.2 (2.2-2.6) |
| The same, before "Spare a small write to the catalogue some wake-ups and an allocation" | 2.8 (2.7-2.9) |

That last change helps every write. A keeper allocated its reserve again at each append, and each keeper's answer woke the threads of all the others. The two were not timed apart.

## Checks

`src/cluster/ahead_of_etcd_test.cpp` has the rules above. `catalog_faults` now makes half of its writes this way: seeds 1 to 3 had 25 faults, 36 terms and 4,140 writes, and lost none.

To try it harder, a build sent **every** write ahead of etcd. It passed the catalogue's 89 cases as the real build does, with 78 that hold and 11 known issues, one of which did not show. It also passed the fault harness's eight `catalogue_*` and etcd cases, and seeds 1 to 8.

The real build passed those eight, seeds 1 to 4 and 15 of the 16 `leased_*` cases. `leased_leader_cut_off_on_three` failed as [its known issue](bugs/returned-keeper-does-not-count-yet.md) says: the leader was cut off 1.9 s after another machine's cut had healed.

## Next

- A commit still changes threads eight times. The keepers' answers could go straight to the writer.
- A keeper's file grows with each write, so its sync commits the file system's journal. Zeros written ahead halve that in the log's files.
- A slow keeper sets the pace, up to 50 ms a write. To leave it behind, it must be able to take several writes in one call.
