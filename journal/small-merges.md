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

## Passes over all ranges

A `merge` of one line cost the leader's thread 10 µs for each range of the table. Nothing was quadratic. About ten passes each looked up every range's holders, which misses the cache several times.

The tables had 1 GB of URLs on 16 nodes, on a memory-backed disk, and a patch to `size_job` chose their ranges. Each run began from the same stored folders and made 40 merges.
The machine's 32 cores had a load of 105 to 170, which inflates even CPU times.

| ms of the leader's thread for a merge; each row adds to those above | 3,392 ranges, two runs | 13,412 ranges, three runs |
|---|---|---|
| Before (b99ac447) | 39, 43 | 149 (146-158) |
| The repairer judges shared segments once for each change of them, not for each question | 32, 33 | 88 (88-95) |
| Checks have one small table for each node, in place of two large ones | 32, 32 | 86 (86-88) |
| The plan allocates nothing for an untouched range | 30, 30 | 86 (80-86) |
| No second pass over the base once all checks have passed | 26, 28 | 71 (69-76) |
| An attempt's holders lie beside its key | 26, 26 | 66 (65-69) |

Only the first and the fourth change are clearly beyond the noise. With 200 ranges it was 15 ms before and 14 after, so **a range now costs 4 µs.**
At 13,412 ranges the command's median went from 0.39 s (0.38-0.42) to 0.25 (0.24-0.28). With 200 it was 0.13 to 0.18 s at that load. A quiet machine was not timed.

**Appends gain little.** Three runs of 12 s, with 20 writers:

| | 3,392 ranges: before | After | 7,570 ranges: before | After |
|---|---|---|---|---|
| Posts a second | 42 (39-50) | 45 (42-49) | 32 (29-32) | 34 (33-38) |
| ms of the leader's thread for 20 posts | 138 (127-150) | 123 (118-126) | 234 (229-245) | 174 (168-178) |
| ms of all nodes | 1,300 | 1,290 | 1,700 | 1,580 |

For 200 posts a second, a group must take 100 ms. At 7,570 ranges the mean holder alone needs 85 ms of CPU, about half of it for one delta a range. So no change to the leader alone can reach that.
What is left in the leader is flat: no step for a touched range has more than 8% of its time.

At 13,412 ranges, one run got 5 posts a second. Its profile shows the holders proving their prefixes, so it seems that the byte bound of so small a table could not pay for the plan. A night does not cut a table that finely.

| Left | Why |
|---|---|
| Three passes over the holders: for the plan, the gaps and the new version | Each sees a later state of the files. One would need a log of their changes |
| Every copy's status is taken, which was a third of the other threads' CPU in a merge and 15% in appends | It is how a merge or an append [finds a file that was overwritten](check-by-age.md) |
| A check names its files one by one | Packed names would save about a tenth of the leader's time, by the profile. Not built |
