# Backups are keyed by content

A table that is kept by merges is the only copy of its keys. A copy of the nodes' folders needed a stop. An export wrote everything each night, and lost the takedowns.

## Options

Only the chosen ones were built. The others fell by reasoning.

| Question | Option | Why, or why not |
|---|---|---|
| What is stored? | The cluster's files | Merges of deltas, rewrites and splits change them with no change of keys, and the two copies differ |
| | Chunks cut by a rolling hash | A night of 1% touches every chunk of over a few hundred keys |
| | **Spans with bounds of their own, each a chain of key files** | Even `--from-scratch` in the cluster costs the backup only the changed keys |
| What is a change? | A delta's edits, by ordinal | Removals are smaller, but writing one needs the old keys, and reading costs a step for each layer |
| | **Keys with signed counts** | `diff` gives them, and one loser tree adds up any number |
| When is a span unchanged? | Equal count and digest | That digest is unkeyed and has 64 bits, so a writer could hide a swap of two keys |
| | **The same segments** | A name always stands for the same keys. A restored segment likewise records its piece |
| The last version is gone | Keep it pinned | A backup that stops would hold disk for ever |
| | **Compare with the chain** | It reads more, and writes the same |
| How are chains bounded? | Tiers, as [in the cluster](tiers-of-deltas.md) | Each key is written about four times, which breaks a budget of 3% for a night of 1% |
| | **Start anew after 56 to 112 pieces,** by the chain's random id, [in turns](#taking-turns) | About 1% of the spans a night |
| Rivals and `--keep` | A lock with a lease | A paused writer outlives it, and two clusters share no clock |
| | **Numbered indexes, each written once** | Files bear their backup's number, so clearing never reaches a later one's. See `src/backup/index.h` |
| How is it restored? | `submit` of the files | A sort and an exchange |
| | **A job whose plan is the spans** | It has the queue, guards, commit and changes of leader already |

## Speed

`bench.backups --size 4G --nodes 16` on 32 cores of an AMD EPYC, with disks and store in memory. Seconds are the median and range of three runs. A restore takes in two copies, so its link time is double.

| Keys | Store, Mbit/s | Backup | Its link time | Restore | Its link time |
|---|---|---|---|---|---|
| URLs | MinIO, 100 | 4.6 (4.6-5.0) | 3.1 | 7.9 (7.6-8.2) | 6.3 |
| | MinIO, 1,000 | 1.4 (1.3-1.5) | 0.3 | 1.3 (1.1-1.5) | 0.6 |
| | A local folder, 1,000 | 0.23 (0.22-0.30) | | 0.89 (0.85-1.01) | 0.3 |
| Captures | MinIO, 100 | 2.5 (2.4-2.5) | 1.4 | 3.6 (3.6-3.7) | 2.8 |
| | MinIO, 1,000 | 0.71 (0.69-0.78) | 0.14 | 0.61 (0.59-0.66) | 0.3 |
| | A local folder, 1,000 | 0.21 (0.16-0.23) | | 0.60 (0.49-0.68) | 0.15 |

A holder's whole file becomes a first piece as it is, at under 0.5 s of CPU a GB. A restore takes its blocks over, and decodes them once for the digest: 2.6 s a GB of URLs, with the second copy, which is its limit at 1 Gbit/s.
Both were there from the start, so their gains were not timed apart. A backup to MinIO misses the link time by 1.5 to 5 times, with the nodes mostly idle. That was not profiled. Each span makes five or so requests in turn, and a node of one core has one span open, so try two first.

## Nights

Single runs on four nodes of a busy machine. Bytes are exact.

| Table | Nights of 1% | A night adds, of the first backup: median, most |
|---|---|---|
| 400 MB of URLs, on MinIO | 30 | 1.53%, 1.54% |
| 300 MB of captures | 30 | 1.91%, 1.92% |
| 100 MB of URLs, 64 MiB a node | 140 | 1.51%, 9.8% |

The 9.8% is put down to chains that started anew: that table has few spans, and had grown to as much as 2.4 times its size. The 30 nights at 4 GB were cut off by a time limit. Their first took 0.43 s to back up, and 0.94 s to follow.

A second site fetches only the changes, but decodes each of its ranges to apply them. A fresh restore of chains with changes packs all keys again, for 4 to 8 times the CPU.

## What the fault cases found

A restore's plan was stored in one write and its job in the next. If the leader died between them, the client's repeat made every new leader write the plan again, and stop on an assertion (`backup_4603`, `backup_4607`).

## A tester's try

A model that did not write the code found these. Each has a test that failed before.

| Found | Now |
|---|---|
| The real server stalled, and two machines of five had an old mount. `restore` took their older backup, and served a key that had been taken down | Machines that find backups must outnumber those that give no answer. If all have the old mount, nothing can tell, so the backup's date is printed |
| A backup was confirmed on top of a file with a flipped bit. So was one that resumed over such a file | See below |
| 1,000 keys that share 900 KB could not be backed up: the starts of 164 spans made a message of 147 MB | A list of spans leaves out what each start shares with the one before |
| A restore that `--max-shrink` refused had added its takedowns | That guard is checked first too |

These held: a hung mount on the leader (it costs each command about 25 s), files of 64 MiB, one byte more and 210 MB on MinIO, and 578 MiB made with 2 GiB a node and restored with 64 MiB (peak 25 MiB; 59 MiB with the keys above).
A chain takes 110 KiB of memory a piece, measured with 192 pieces of URLs.

### Damage below a new backup

Only the chosen rule was built.

| Rule | Reads a night | Misses |
|---|---|---|
| The sum of a chain's sizes, as at first | A listing | All that keeps the size, and a missing piece beside a stray one |
| Read everything | The whole backup | Nothing, but a night no longer costs what changed |
| Read a share in turn | That share | An overwritten file, for a whole round |
| Read what is newer than the last index | A listing | What was written during the last backup, and rot |
| **Record each file's ETag, or its size and times; read a chain if those differ, and once in 30 backups** | A listing, and 3% | Rot that the store does not notice, for up to 30 backups |

It costs one more HEAD for each piece that is written. A place that was copied to another disk is read whole once.

### Taking turns

At first a chain started anew as soon as it passed its own limit, of 64 to 128 pieces. In those nights that is 1.6% of the table on average, on top of the changes, and far more when several spans coincide.
Now worn chains wait for their turn, 1% of the table a night or one span, unless they are half again past the limit. The limit fell to 56 to 112, so that two of the longest chains still fit the least `--memory`.

| 144 MiB of random keys in 51 spans, appends of 1%, nights 64 to 135 | Most that a night added, of the backup's size |
|---|---|
| At once | 7.8% |
| In turns, with the old limit | 3.0% |

Those are single runs, and one span was 2.4% there. A table of under 100 ranges still passes 3% on such nights. `span_plan_test.cpp` plays a year with 1,000 spans.
The first try counted the allowance in stored bytes. Old chains have more of those for their keys, so too few got a turn, and 14 of 1,000 fell due in one night.
