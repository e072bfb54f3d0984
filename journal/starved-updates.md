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

The two were not run apart. Each has a unit test.

## The same fault in a merge

A merge with removals proves nothing of its base, but counted on the base's prefixes, and spent beyond its surplus from the start. The heaviest ranges go first. If the new keys lie in a third of the table, those need thrice their share.

| `night_lopsided_merge_*`, six runs of each size, with no fault | Failed |
|---|---|
| Before | 11 of 18 |
| It stays within its surplus, unless what is already proven pays for all changes | 0 of 18 |
| Alone: it spends beyond, but takes the lightest ranges first | 0 of 18 |

Both stay. The first is sure, but needs a surplus, which a small merge into a table of very many ranges lacks. The second is for those, and is only likely to work.

## Left

- When the estimate is low, the updates' bytes are still wasted, and the night costs about what a first one does. The growth in the number of keys would often give a better estimate.
- The simulation's attempts get all their bytes at once or none, so it could not have found this. Its 45,000 seeds of each kind give the same verdicts on the bound as before.
- Five of those chains of nights fail, with and without these changes. In four, the test ends in the instant before the leader notices a restart, and then asks the table to survive another loss. In seed 29053, a new leader deletes
  old recovery files that a restored disk had brought back. They were the only second copy of a version that had been dropped, and that a reader still held. No kept version was at risk, and we did not change it.
