# Planning early, and attempts that follow their sources

## The problem

At full size, [links were empty for 36 s](where-the-time-goes.md) while three slow machines read their input. [An earlier try](planning-while-reading.md) at planning sooner gained nothing, since no range could begin without
every source. The same rule made a lost or replaced origin throw away every open range: with two slow links of 16, a quarter of all bytes were sent twice.

Now that [owners keep slices](gathering-slices.md), an attempt can begin with the sources that are ready. The figures here are single runs on a shared machine of 32 cores at a load of 40 to 150, with every output checked.

## How an owner learns of its ranges

| Option | Verdict |
|---|---|
| A new command to gather, and then today's to merge | Not built. An attempt would have two states in the leader, audits and takeovers would need both, and each merge would wait for a round trip |
| **The range's own command comes early, and one message a node changes the sources of all its attempts** | Kept. The budget has no new kind of spending, and the same message replaces a lost source |

An attempt merges only when its set is *final*: complete, and checked against the plan. The leader keeps a few attempts a node that still need the link, and up to 64 that wait.

The plan is made when three quarters of the input is read, and the rest is late by a sixteenth of that time. It is paid for by the credit of the sources that are there, and prices a slice for each that is expected.
Input that is in order waits for all of its sources as before, and so do keys that are sorted in full first.

## Late keys that no sample saw

| Option | Verdict |
|---|---|
| Leave the range as it is | One range then had 19 times the mean |
| Plan again from the start | Weighed on paper. It wastes all that was fetched, and that early the budget can seldom show that it could pay |
| **Sample the late sources, and split the ranges that they alone would fill** | Kept. The largest range then had 1.4 times the mean |

No segment exists until the set is final, so ranges can still be numbered anew. Other attempts go on, and find their new numbers by their bounds. The job's stored report says whether the check is still due, so a new leader makes it. If its node lacks the plan's model, it asks an origin for it.
A range needs 20 late samples to be split, since chance gives some of thousands of ranges several times their share of fewer.

## What each step gained

`python3 -m bench.rig --like-full-size --mirror never` has 12 nodes of 0.7 cores with 805 MB each, and two of them run at a third of that. The links' limit is 14.5 s. Other work landed between the rows.

| | Commit, s | Ranges that each slow node owned, of about 80 a node |
|---|---|---|
| Release 0.9.0 | 34.6 | |
| Kept slices, and the plan at 2.8 s where the last had read at 6.6 | 34.8 | 26 and 38 |
| No ranges for a node that is [behind](one-measure-of-speed.md), at any speed; up to 64 waiting ranges in place of 8; more owners' votes | 24.5 | |
| No owner gets more than its share of what is left | 25.0 | None |

**The early plan gained nothing by itself, again.** The slow nodes' cores were full throughout, so only taking work off them helped. With that, the early plan lets the others do the slow nodes' share.
With slow nodes at 0.6, as on real machines, a build between the last two rows took 21.5 s against 25.2, and 40.2 against 44.8 until mirrored. The cores were then the limit.

## On 500 machines

3 TB took 188 s with a build between the last two rows, on machines that read in 18.5 s at the median and 41.8 s at the slowest. The plan was out at 28 s. Two things were wrong, and their cures have not run at that size.

| Seen | Cause | Now |
|---|---|---|
| The slowest sorts ended at 156 to 166 s, and most nodes that read late still owned 25 to 35 ranges of about 38 | A late reader sat out for only 25 s, and few of 500 were named often enough to count as behind | One that took 1.5 times the median to read gets no ranges until its sort has ended |
| A quarter of the ranges began only after 150 s, while owners had nothing to fetch | Ranges beyond a node's slots stopped at 0.9 of an equal share | The limit is a share of what is left, among the nodes that take ranges |

## The last ranges

Among 48 nodes at 20 Mbit/s, the last owner receives 13 MiB where the median has 11.4. Neither try changed that, or the 8.3 to 9.0 s that the job takes.

- Handing out by what each owner has left to do. It stays, for the reason above.
- 160 samples a range in place of 48. It was not kept. So the error is probably in the weights themselves, which count front-coded bytes and not packed ones.

## Mirroring before the commit

While at most half of the nodes have slices to fetch, idle ones copy their segments to idle partners, the fullest first. A node whose core or disk is its limit takes no part, nor one whose disk has little room.
A copy that is under way at the commit is lost. With one of 16 nodes stopped for 95% of the time, on its own files, over half of the table was mirrored by the commit. With no slow node it is under a tenth.
What it gains in seconds until mirrored was not timed by itself.

## The byte bound

[The proof](byte-bound-proof.md#attempts-follow-their-sources) has the rules. Wider runs of the simulation, with keys that earn only what they cost, found that a new leader could prefer another cover of the input, and switch every attempt to it.
An attempt now keeps a complete set for as long as all of it can be read. Of 12,000 further seeds with open sources, two such jobs still fail within the bound: 6296 and 8337. Each replaced a silent node and then lost another's attempts, so [it lost its bet](no-escape.md#stopping-is-a-bet).

An origin's restart ends the attempts that had heads from it. That looked like a cut link, so all owners sat out but one that had been too slow to notice, which then got every range.

## Next

- A slow origin's own sort sets the time, since only it can read its files. Sending in stages would let its link start sooner.
- The time to read is a rough guide to a machine's speed, and the rule has one step. The sort's progress would be better, and would allow a share between none and all.
- A slow owner's waiting ranges move only by races, once no other range is left.
