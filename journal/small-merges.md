# What a small merge costs the leader

## The problem

Appends are committed in groups, each as a `merge` of a few thousand keys. Such a job ran an attempt for every range of the table, wrote a whole manifest and plan, and made 12 to 17 writes to the catalogue.
Its cost followed the table, not the change.

## What was done

| Change | Why this way |
|---|---|
| With no more keys than ranges, the leader fetches all keys, and ranges that get none have no attempt | The keys are cheaper than asking each holder. A line of the manifest now has what D needs, so D stays exact without those holders |
| A manifest is a stack of layers, which versions share. A commit writes the lines that changed, and merges layers of like size | A record for each range would pass etcd's limit on a transaction. A plain chain would grow with every append; this has about log2 of them |
| The price of closing a job is predicted, its runs go with the last count, and the base is stored with the plan | Each saves a write or a round of calls |
| A group of posts stores only its beginning and its verdict | Its node still has the lines, so a new leader fails the job and the node tries again. Other jobs must outlive their client, and keep all their writes |
| A small sort runs beside a large one | An append had waited 6.1 s behind a night's sort. It now takes 53 ms |

A manifest of release 0.7.0 is a stack of one layer. Its lines lack the new fields, so the first `merge` on it runs every range.

## Results

Single runs on a busy machine. A `merge` of 2 KB on 16 nodes takes 0.07 s, and its command 0.11 to 0.14 s.

| `python3 -m bench.appends --size 500M`, 20 writers | Posts a second | 99th percentile |
|---|---|---|
| With the first three changes | 29 | |
| With all, and one file for a holder's small deltas | 200 | 0.27 s |
| The same, while others kept the disk busy | 71 | 0.53 s |

With 400 writers and that busy disk it was 379 a second.

## What is left

An append then waited for about 17 fsyncs in turn: 6 for its chunk, 7 on the holders and 4 in the catalogue. Two would do, one for both holders and one for the commit. The chunk need not be synced at all,
since its node has the lines, and ids could be reserved ahead. Neither was built.

The leader still looks at every range for each job, at 5 to 10 µs a range. And in a large table nearly every key of a group falls into a range of its own, which needs an attempt and a delta.
With the same table cut into 8,000 ranges by a patch, 20 writers got 38 posts a second and 1.1 s at the 99th percentile, at a load of about 200. The leader's profile was flat.
**So 200 a second does not hold for a table of any size.** That needs one delta for all of a holder's ranges, which readers split.
