# Updates that starve must not end the job

## The problem

In the [last check of 0.5.0](fault-testing.md), a night with 30% more keys failed after a cut of 6 s: "the bound on sorting bytes cannot pay for work that must be done again".

**The first guess was wrong.** The logs showed links declared dead just after the cut had healed, so we blamed calls that were given up. But 90 more runs, with cuts of 5.5 to 14 s, all committed.
The clue was another line: the probe's 24 draws had put the new keys at 12%. With that estimate forced to between 4 and 16%, 3 of 32 runs failed, **two of them with no cut**.

A trace of the leader's budget showed the steps:

1. Low estimates let ten updates start, each with half of what it needed. They took all of the surplus, and starved together.
2. They were called off, so that their ranges could go by heads. Those pay for themselves, but only while the [surplus](byte-bound-proof.md) is not negative. It was, by as little as 298 bytes.
3. So the leader started a prepaid attempt instead, with all that was proven. That was too little for one range, and nothing was left.

## What each change gained

The keys are `paired`, which prove almost nothing before they are merged. Runs had the forced estimate, and cuts of 0 to 8 s.

| Change | Runs that failed |
|---|---|
| None | 3 of 32 |
| Updates leave 4 KiB for each node and each open attempt, for commands and refused requests | 18 of 128 |
| That, and the two rules on audits below | 0 of 128 |

**The second wrong guess** was that the first change would do. The shortage also set off an audit, and the audit *took* 160 to 480 KB. It counts bytes in flight twice: as sent, and as an allowance that is still to be spent.

- Prices and counts are both upper limits, so an audit that only seeks to free bytes now keeps the lower.
- After a lost node or a new leader, only the counts are true. If they make the surplus negative while attempts run, the leader audits again when none does, before it spends beyond the surplus.

The two were not run apart. Counting bytes in flight only once would replace both, but needs a counter for each attempt at each origin, and fixed costs would still count twice.
Six changes were planted in these rules, one at a time, and `auditor_test.cpp` or `job_budget_test.cpp` caught each.

## The same fault in a merge

A merge with removals proves nothing of its base, but counted on the base's prefixes, and spent beyond its surplus from the start. The heaviest ranges go first. If the new keys lie in a third of the table, those need thrice their share.

| `night_lopsided_merge_*`, six runs of each size, with no fault | Failed |
|---|---|
| Before | 11 of 18 |
| It stays within its surplus, unless what is already proven pays for all changes | 0 of 18 |
| Alone: it spends beyond, but takes the lightest ranges first | 0 of 18 |

Both stay. The first is sure, but needs a surplus, which a small merge into a table of very many ranges lacks. The second is for those, and is only likely to work. `plan_update` decides both.

## Five chains of nights that failed

Of 45,000 simulated chains, five failed with and without these changes.

| Seeds | At fault | Cause and fix |
|---|---|---|
| 14419, 20295, 28412, 39875 | The test | It judged survival in the millisecond in which the leader noticed a restart, and so asked the table to survive a second loss. It now waits until the leader has heard from every node's present life |
| 29053 | The leader | A restored disk brought back recovery files of a job whose version was dropped. They were the only second copy of a segment that was still needed, and a new leader deleted them. Such a job's other files now stay while a version that shares its segments is at risk |

We first took the last for a dropped version that a reader held. But that job's files were being cleared away, so the segment belonged to a later version that shared it.

## Left

- When the estimate is low, the updates' bytes are still wasted, and the night costs about what a first one does. The estimate is at least the growth in the number of keys, but that shows nothing if as many keys go as come.
- The simulation's attempts get all their bytes at once or none, so it could not have found this.
