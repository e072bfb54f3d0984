# A snapshot with its memory undoes a write, on three machines

Admitted in [going-back-in-time.md](going-back-in-time.md). A model checked that argument, and showed the bug on real processes. **It is narrowed, and not fixed.**

## How it shows

C is cut off. A and B confirm a takedown. B dies, A returns to a snapshot that has its memory, and the cut heals. A and C have never restarted, so both are believed, and `cat` gives the key that was taken down.
The case `snapshot-with-memory` stops A's processes as the snapshot, and lets a twin on a copy of its disk live its future. On 0.6.0 it showed with a cut of seconds and of 95 s, and held without the restore.

## What changed

A's clock went back with it, but C's did not. So a keeper is now believed only while some leader has called it in the last 90 s. The cut, the write, the restore and B's failure must all fit in that time.
That is time on C's own clock, which may stand still while its machine is suspended. And any call counts, so a link that passes probes but no writes keeps C believed.
`--variant long_cut` of the case and a test in `src/catalog/keeper_test.cpp` cover that.

The cost: if one of three machines dies, and the other two cannot elect a leader within 90 s, they wait as after a blackout.

## What cannot be had

A and C see exactly the same if B dies while C is cut off and A is paused, with no write and no snapshot. So a cluster that serves once that heals must be wrong in the case above. It can only choose to wait in both.

| Way to wait in both | Why it was not built |
|---|---|
| A write without C is confirmed only once C's belief has run out | Every failure of one machine stalls writes for that long, and an election that takes longer needs an operator. No span suits both |
| Keepers call one another each second, and one that hears nobody for a few seconds is not believed; a write without it waits that long | It closes the gap, if clocks run. But a pause of seconds beside a leader's death then needs an operator, and it is a new protocol. Not tried |
| A notices its own restore, by a jump of the wall clock | Only if the clock is set before the election |

## The other limits, checked

| Limit | Verdict |
|---|---|
| Three machines that lose one in a blackout wait | Holds. The two disks that are left are those of "C lagged and A was restored", byte for byte, and with one machine down a write can have only two witnesses |
| Four that lose two do not write | Holds. Say A and B confirm a write. A is then restored and B is down, while C and D return. Those three are a quorum after a blackout, and none has the write |
| Four that lose two do not read | Not forced. Two that have not restarted include one of every three, so they have the last write, unless that one was restored with its memory. But a reader needs a leader, and every leader writes. Not built |
| Four that lose two, one after the other | Could serve by becoming three keepers in between, but would then have both limits of three machines, and would wait after a blackout that four survive |
| One lags, one is restored, and the third is given up | The write is on no disk that is left. Only refusing all writes while one of three is down would prevent it. If the third disk returns, its records are kept |
