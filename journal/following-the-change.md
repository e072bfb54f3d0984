# A small change costs only its own ranges

## The problem

Release 0.9.0 cut 135 TB into 93,000 ranges. On a table with that many, a merge of one line took a second, and the removal of one line took half a minute and two minutes of CPU.

    python3 -m bench.many_ranges --binary OLD NEW

This builds a small table that is cut as finely as a huge one, by `PREFIXSORT_SPLITTERS`, with two versions. The repeats of one long key give it the D, and so the byte bound, that real ranges would have.
The old program builds it, so the new one is measured on a table that 0.9.0 cut. The old one is 0.9.0 with only that switch and a name for the leader's thread: "Add a benchmark on a table of very many ranges".

Its profile of one line at 93,000 ranges: 60% was the nodes' job threads, which take the status of every layer and plan compactions for every base. The leader had 15%, and no function over 3%.
**The guess had been the leader.** It had a dozen passes, but the holders' two cost four times as much.

## Results

Four nodes of two threads, on a memory-backed disk. The machine's 32 cores had a load of 40 to 130, so CPU says more than seconds do: the same merge took 0.07 s and 0.18 s at different times.
Small changes are medians of five, but for the old removal at 93,000. The rest are single runs, and the old program's removal and night at 93,000 had a profiler attached. Each table's keys and D were checked at the end, but for the old program's at 93,000.

| Seconds; CPU seconds of all nodes; of the leader's thread | 1,000 ranges | 5,400 | 93,000 |
|---|---|---|---|
| Add a line: 0.9.0 | 0.21; 0.06; 0.012 | 0.18; 0.12; 0.023 | 1.0; 2.2; 0.42 |
| Now | 0.18; 0.03; 0.007 | 0.12; 0.03; 0.007 | **0.09; 0.04; 0.010** |
| Remove a line: 0.9.0 | 0.67; 0.52; 0.054 | 1.4; 2.4; 0.26 | 30; 120; 14 |
| Now | 0.18; 0.03; 0.011 | 0.11; 0.03; 0.011 | **0.11; 0.04; 0.013** |
| Remove a prefix of ten ranges: 0.9.0 | 0.50; 0.44; 0.058 | 1.5; 2.4; 0.28 | not run |
| Now | 0.15; 0.03; 0.011 | 0.11; 0.03; 0.011 | 0.09; 0.04; 0.015 |
| A night that changes every range: 0.9.0 | 0.62; 0.60; 0.06 | 2.8; 4.3; 0.55 | 58; 141; the leader changed |
| Now | 0.45; 0.64; 0.05 | 1.5; 3.9; 0.29 | 39; 102; 14 |
| The leader is killed and started again, until a merge has committed: 0.9.0 | 1.3; 0.3; 0.05 | 1.0; 0.6; 0.15 | 9.5; 17; 3.5 |
| Now | 0.9; 0.2; 0.04 | 1.2; 0.6; 0.11 | 6.3 and 6.6; 6 and 8; 1.9 |
| The leader stays dead, until the merge's command returns: 0.9.0 | 8.1; 3.2; 0.4 | 9.5; 11; 2.9 | not run |
| Now | 8.2; 1.0; 0.08 | 8.2; 2.8; 0.3 | not run |
| Repair of a node: 0.9.0 | 4.2; 6.6; 0.8 | 15; 12; 2.4 | not run |
| Now, which is mostly [the reconciler's](reconciler.md) gain | 0.5; 0.8; 0.07 | 1.8; 4.5; 0.4 | 11; 38; 3.8 |

| At 93,000 ranges, each row adding to those above | Add a line | Remove a line |
|---|---|---|
| 0.9.0 | 1.0; 2.2; 0.42 | 30; 120; 14 |
| Groups of lines, gap plans for removals, and doubts | 0.16; 0.13; 0.10 | 0.78; 0.86; 0.58 |
| The reconciler; a short list fetches no view of all ranges; the compactor follows changes | 0.08; 0.04; 0.010 | 0.08; 0.05; 0.015 |

The changes within a row were not timed apart. In the last, the client's view had been 0.25 s of a removal, the repairer's passes most of the leader's time, and the compactor's a third of the nodes'.

## What changed

| | Why this way |
|---|---|
| **A manifest's lines lie in groups of 64,** which versions share. A group knows its totals, parts and D | D of a stretch is its sum and its two edge keys, and two stretches join by their numbers alone. So the tally steps over a gap by groups. Correcting the base's D around each touched range would have been shorter, but would carry any error on for ever |
| **The plan is built from the touched ranges.** It had been built for all, and then thinned | It is also priced for only those, so a small merge no longer has holders prove their prefixes |
| **Removals are planned by key.** A node sorts the lists, and gives them to the leader | The leader has no reader of chunks. A line with a CR or a byte order mark also touches the range of the key without it, since that must fail the job |
| A range that a prefix covers gets an empty line | Empty ranges may now stay in gaps. They used to be joined by the next merge, which ran every range for that |
| After a removal, the lines of the ranges that stay prove D | The base's own D is then in doubt, and the holders used to read their keys to prove it again |
| A split keeps its gaps | It renumbers the later ranges, so it writes a whole manifest, but no longer runs them |
| A merge of many keys that lie together leaves gaps too, by its sources' first and last keys | It needs no call |
| A `--local` merge leaves gaps | It had been barred, since hashes are kept by the plan's ranges. But a later layer of hashes goes by the first one's splitters, so the rule had no reason left |
| **A node lists its doubts,** and the merge has only those checked | See below |
| A reader's outline reuses the checksums of groups that have not changed | Holders are only a hint, so after a move 32 groups are looked at for each outline. A node's coming or going renews all |
| The compactor plans for the bases whose layers changed, and by the clock for those with removals | |

### Doubts

A merge rests on every copy of its table, so each must have passed a check and not have changed since. The leader used to name them all, and each holder took their status.

| Weighed, not measured | |
|---|---|
| Trust the scrubber's look, every 15 s | A merge would miss a file that was just overwritten, which it finds today |
| One call that names the base's jobs | A table that takes appends has thousands, and each node would get all |
| **Chosen:** inotify on the jobs' folders. A node takes the status of only the files that it names, and answers with the segments that it cannot vouch for | It keeps the promise. If the watch breaks or overflows, as after a night, all files are looked at once |

inotify does not see a write through a mapping, or by another machine. The scrubber finds those.
The first version went through all doubts on every turn. After a restart that had lost the last checks, that took 42% of the leader's time until it looked only when checks had ended.

### A merge under a takedown

A merge obeys no takedown, so the next night took every takedown for new, and sorted everything. Now a sifted night's holders apply them to their bases, which costs a seek for each range that one reaches.
The merge's record has the bytes that merges have added since the last `submit`, so D is still known to be at least the base's, less three times those. If a key does go, the nodes' hashes outnumber the table, and the night after that sorts once.

## What still follows the table

- A night that touches every range costs about 1.1 ms of CPU for each. So a table that 0.9.0 cut finely gains little on such a night, until a `submit --from-scratch` gives it [larger ranges](larger-ranges.md). Ranges are never joined in place.
- The first small merge after a night parses the manifest again and has the holders look at all files: 1.6 s at 93,000 ranges, with the deletion of the version that it drops.
- A new leader takes in every node's whole inventory, which took its thread 1.9 s. **If the old leader stays dead,** a merge also waits for the repair of all of its ranges, since a commit needs two copies of each.
  At 5,400 ranges the election took 4.3 s, and the merge committed at 6.4, after the 1.5 s that repairs wait for a restart. Its report waited 1.9 s more, to be sure that the node was silent. So the aim of 6 s is missed.
- A removal list of more keys than the table has ranges runs every range, and so does a `submit` with a new takedown.
- The scrubber takes the status of every file every 15 s, whether anything changes or not.
