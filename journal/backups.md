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
| | **Start anew after 64 to 128 pieces,** by the chain's random id | About 1% of the spans a night |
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
