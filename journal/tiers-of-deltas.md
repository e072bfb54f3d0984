# Tiers of deltas, and bundles

## The problem

A holder rewrote a range at two deltas, however small. Twelve nights of 0.3% on release 0.7.0 wrote 75 times the text that they added. And each changed range cost each holder a file and
two syncs, which rules out several commits a second.

Figures are single runs on four nodes with generated URLs, on a machine whose 32 cores had a load of 70 to 350. Bytes are exact, CPU varies by a third, and seconds say little.

## The rule

Two deltas are merged unless the lower changes over twice as many keys. A base is rewritten once an eighth has changed, which by itself writes each new key nine times.
The ratio was chosen by counting, over the 42 nights between two rewrites:

| Ratio | Writes of a key in deltas | Deltas: mean, most |
|---|---|---|
| 1 | 3.7 | 2.6, 5 |
| **2** | 4.6 | 2.2, 4 |
| 3 | 5.7 | 1.9, 3 |

Merges replace the *newest* version's file, since that is the one that is read. Older versions keep their layers, so a range's files form a tree. Most of the work followed from that:

| Trouble | Answer |
|---|---|
| Rewriting the newest version doubles the range's disk while older ones are kept, and all ranges come due together | No merge passes the delta at which an eighth is reached. It is flattened once every kept version rests on it |
| The pieces of a split range never rest on one delta | A version holds up a rewrite only if the two must share keys of the base, by count |
| A repair flattened a delta whose parent was a layer, and would have done so for each version | It sends the layers that the target lacks, as they are stored. The leader prefers a target that has some, and moves all that rests on one base together |
| With appends, a version is dropped before its merge ends | A layer can be replaced too |

## One file for many ranges

[The plan](key-file-5.md#one-file-for-many-ranges-on-paper-only) was one delta for all of a holder's ranges. The store would then need its own record of which are removed, damaged or replaced.
A *bundle* just lays ordinary deltas end to end, and has a hard link under each one's name. Renames, deletions and repairs work as before, and the file system counts the references.
The price: a copy that ignores links is many times as large, and a bundle's status lacks the time of change, which its other names move.

Updates that end within 50 ms share a call and a bundle. A holder gets one for its own ranges and one from each partner, and not the single file that was the goal.
Each takes two syncs, and the job's folder and counts one each. Deltas of up to 4 KB are merged with those below them before they are written.

A trace of such commits showed 85 reads for each delta, and two new files of counts for each job. Now a segment's last 4 KB are read at once, and counts reuse their files.
Those were timed only together with other changes: a range's two copies went from 4.1 to 2.0 ms of CPU. What is left is flat, and a fifth of it is thread switches.

## A year

`bench.year_of_nights`, from 1 GB. The first row is from before the fix below, and 0.7.0 began with 0.5 GB.

| | Written / text added | Written / its two stored copies | A night, µs a key: first, median, last | A look-up, µs: first, median, last, most |
|---|---|---|---|---|
| 365 nights, 64 MiB | 7.6 | 19.8 | 38, 46, 42 | 153, **863, 1,110, 1,203** |
| 131 nights, 256 MiB | 6.9 | 19.6 | 22, 25, 21 | 123, 157, 140, 187 |
| 0.7.0, 12 nights, 256 MiB | 75 | 136 | 103, 116, 112 | 473, 510, 547, 547 |

Counting keys gives under 15. The rest was not broken down. It includes deltas without a model, whole disk blocks for small files, and the catalogue.

The slow look-ups were not from deltas. Ranges came due on different nights, each night trained its own rival model, and a small node kept loading them. Now all ranges with one model share its rival.
After twelve larger merges on 64 MiB, a look-up cost 2.3 times the first before that, and 1.6 times after. The year was not run again.

### Rewriting less often

Added keys waste little room once [deltas have a model](dense-nights.md), so a base now waits for a third of them. Removed keys still count from an eighth. Single runs, at 256 MiB:

| | Written / two stored copies | A night, µs a key: first, last | A look-up, µs: first, median, last |
|---|---|---|---|
| Deltas with a model; 131 nights | 17.4 | 20, 22 | 220, 200, 190 |
| And a third; 365 nights | 13.5 | 20, 19 | 203, 203, 257 |
| And no merge beyond a ninth of the range | 13.0 | 16, 16 | 107, 197, 167 |

The machine's load moved between 3 and 70, and the CPU figures with it. The year ends shortly before a fourth rewrite, so by arithmetic the long-run figure is about 14.2.
Without the last rule, a model of the files showed over 1.2 times the keys on disk, in place of 1.12. With a third alone, the case `backup-over-flattened-file` did not finish: it adds a third and waits for the rewrite.
So a single delta of a fifth is now enough too. The year was not run again with that.

### Back to four deltas

With a third, the unit test of a year was eased: from 4 deltas to 6, from 7 to 8 with 30 versions, and from a base of 3/4 of the keys to 2/3. Only the first needed it, and only to 5.
Look-ups already missed their aim, so the rule changed and all three limits are back: **deltas merge unless the lower is three times the upper, up to an eighth of the range.**

| By the test's count | Writes of a key | Deltas: mean, most | Most with 30 versions | Keys on disk, with 2 and 30 versions |
|---|---|---|---|---|
| Twice, up to a ninth | 7.4 | 3.0, 5 | 7 | 1.09, 1.29 |
| **Three times, up to an eighth** | 8.3 | 2.5, 4 | 7 | 1.11, 1.39 |
| Twice, and a base is rewritten at a fifth | 8.9 | 2.5, 4 | 7 | 1.09, 1.29 |
| Twice, and a fifth delta always merges | 7.7 | 2.9, 4 | 5 | 1.09, 2.09 |

The first two ran a year each, side by side, once, on a machine with a load of about 130:

| | Written / two stored copies | A night, µs a key: first, median, last | A look-up, µs: first, median, last |
|---|---|---|---|
| Twice | 13.3 | 21, 28, 24 | 107, 217, 233 |
| Three times | 14.6 | 21, 26, 18 | 160, 190, 203 |

The first look-ups differ only by noise, so they cannot show that the last is within 1.5 times. Appends cost the same: 61, 73 and 67 posts a second before, and 69, 60 and 68 after, each at about 21 ms of CPU.
The price is the margin on writes. By the arithmetic above, many years would average nearly 16.

The test's old limit of 15 writes was too loose, since the rule that passed it wrote 17.4 on real nodes. It is now 8.5, which stands for 15.

## Small merges

`bench.small_merges --memory 64M`, after a default first night. The largest table was built by merges.

| Table, in memories a node | 4 | 16 | 64 |
|---|---|---|---|
| One line: seconds, MB read | 0.14, 0.1 | 0.19, 0.7 | 0.17, 15.7 |
| The first such merge | 0.13, 0.1 | 0.18, 11.5 | 0.15, 4.4 |
| 0.3%: µs of CPU a key | 31 to 44 | 39 | 20 |

The bytes include whatever the scrubber read meanwhile, which was not told apart. While the largest table was still being rewritten, a key cost 51 µs.
A file that is read back after writing now counts as checked. So does one that is mirrored.
A later trace at 48 memories showed that the megabytes are rewrites in the background. Between those, one line reads 0.1 to 0.3 MB in 0.07 s. Each merge still takes the status of every file, and took 0.32 s at 13,500 ranges before that was trimmed.

## Nights of 2% were slower than in 0.7.0

At 2%, three blocks of URLs in four get a key, so seeks save little decoding, and cost more than they save. CDX lines now seek up to 3%, since a scan decodes every tail.

| CPU seconds on 1.6 GB, medians of three and two | 0.7.0 | With the first bundles | 0.7.0, in a later run | With the quicker decoder, and only tiny merges before commit |
|---|---|---|---|---|
| Appended | 5.0 | 7.0 | 4.0 | 4.6 |
| Rewritten | 9.3 | 10.9 | 9.1 | 11.4 |

On 256 real machines a merge of 2% took 16.1 s, where 0.7.0 took 12.1. Holders fetched for 2.5 s and then applied for over 4, at 7 µs a key. The median one ended at 10 s, and the slowest at 15.

| Tried | Result |
|---|---|
| Storing a large delta with the job's model, which saves packing it three times | With holders that share out their last ranges, 15.7 s: no clear gain. Kept, as it is less work |
| Inlining the cursor's step through deltas | Within the noise. Undone |

[Dense nights](dense-nights.md) has what followed.
