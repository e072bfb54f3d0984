# Less speculation, and what one fault costs

Release 0.4.0 had about 30 mechanisms for slow or silent nodes, and they fed each other. This entry lists those that have left the leader, and times a job with one fault.
The aim is 1.15 times the fault-free time. **It is met for a killed or slowed follower, and missed by 1 to 6 s for a silent follower and for the leader.**

## What went

| Removed | Commit | Why | What it cost |
|---|---|---|---|
| Watchers and summonses | fc2cacf | [They loaded the slow node](noticing-silence.md#listening-in-place-of-watching) | Later detection in large clusters |
| Recovery files for a node that is late but not yet lost | 3c0c527 | One late node among 800 set off a call for each finished range | Links idle for 1 to 3 s when a follower is paused. Fault to commit: 19.4 s against 0.4.0's 17.7 |
| Pauses between an owner's first ranges | 3c0c527 | The puller serves the oldest range first | Not timed alone |
| `Holdups`, with its own speeds and its own list of late nodes | 55f6b4b | `NodeHealth` and `Liveness` knew most of it | 60 lines fewer. A tenfold slower link at 90%: 75.8 s before and 76.8 after, where no fault took 69.1 and 71.4 |
| The rule for an origin that is slow from the start | 55f6b4b | The links' speed is now read over two heartbeats, so the first second shows it | That link from the start: 80.6 s before, 82.2 after |
| The exception for an origin with thrice its share | 55f6b4b | A busy origin sends at full speed, so it is not slow | Not timed |

The last three are single runs. A node that runs for 10 ms in every 500 is still named, after 3.0 s in the exchange and 3.9 s into the sort.

## The rule that is left

Work is repeated if it would finish last, repeating it ends the job sooner, and the byte bound can pay. It has three forms, since the three kinds of work show their pace differently.

| Work | It is repeated when |
|---|---|
| A range | an idle node would finish it a second sooner, at the paces that both have shown. For an update it needs [at least the usual time](a-smaller-leader.md#races-on-later-nights) |
| A sort | three quarters of the sorts are done, and it has taken over twice their time |
| An origin's slices | half of the owners have waited for it for 3 s while it sent under a third of the best speed seen, or for 9 s at any speed. Both times grow with the cluster. A lost origin is the slowest case |

A formula for the third, with the time left at the origin's pace against the cost of repeating, was worked out on paper. It gave a threshold between a half and a quarter of the speed, so the third stayed.

**Fewer races did not help.** With no fault, `cdx` in 174 ranges has 7 to 19 races, which repeat up to 5% of the bytes. Asking a racer to be twice as fast repeated less, but was no quicker:

| | No fault, seconds (MB repeated) | Uneven links |
|---|---|---|
| As it is | 59.4 (19), 61.7 (16) | 73.8 (51) |
| Twice as fast | 62.0 (14), 63.1 (6) | 77.0 (35) |

**Kept without a timing.** An origin whose callers wait still gets no ranges; timing that needs cores of unequal speed. Attempts are still stopped when every one of them has a dead link or no bytes, because
a small job cannot pay for a race. The three budgets stay too. A job's, an attempt's and a slice's live on three different nodes, and the first two already reserve and settle.

`net`, `exchange`, `job`, `leader` and `node` were to end up smaller than in 0.4.0, which had 22,282 lines and 244 constants there. They have 24,995 and 271. In `job` and `leader`, about half of the growth is
takedowns, listed keys, job history and sums of files.

## One fault

    python3 -m bench.fault_timing --input DIR --moment 0.9 none kill pause cut slow kill-leader pause-leader cut-leader slow-leader

16 nodes at 5 Mbit/s, with 2 GB of `urls` or 2.6 GB of `cdx`. Every output was checked. The machine's load was 120 to 300 on 32 cores.

On `urls` that load moved the start of the exchange by up to 10 s, so the steadier figure is the time from fault to commit. A fault-free job takes 69 s, of which about 6 s come after that moment, so 1.15 allows 16.4 s.

| `urls`, fault at 90% | Over no fault, single runs at a load of 130 (139d0f8) | Fault to commit, seconds (31aad5e) | The same in 0.4.0, run beside it |
|---|---|---|---|
| Killed | 1.14 | 16.0, 16.1, 16.3 | 14.7, 17.7 |
| Slowed tenfold | 1.10 | 12.2, 12.5, 27.2 | 12.8, 15.9 |
| Paused | 1.19 | 18.9, 19.4, 19.6 | 16.7, 17.7, 21.7 |
| Cut off | | 19.2, 19.9, 21.0 | |
| The leader killed | 1.19 | 19.9, 21.0, 21.1 | 19.8, 20.5, 23.4 |
| The leader paused | | 19.9, 20.6, 21.4 | |
| The leader cut off | | 18.5, 21.5, 21.8 | |
| The leader slowed | 1.17 | 17.5, 20.2, 32.6 | 20.7, 21.5 |

| `cdx`, over 59.3 s (6cbc82d to 27ee68c) | Killed | Slowed | Paused | Cut off |
|---|---|---|---|---|
| A follower | 1.15, 1.15, 1.18 | 1.11, 1.11, 1.17 | 1.17, 1.21 | 1.19, 1.21 |
| The leader | 1.17, 1.20 | 1.25 | 1.25 | 1.22 |

Five more runs of `cdx` fell into a stall of the whole machine, at a load of 1,000, and are left out. The one with no fault took 113 s, two took 125 and 130 s, and two ended without a timing.

In the runs of 27.2 and 32.6 s, a late sort had been raced, so every node had two sources. An owner named the origin that it waited for only if one slice was missing, and links idled for 13 s.
It now names an origin that has all of its missing slices. That case was not timed again.

Timed again after [bundles](bundled-commands.md), in single runs on `urls` at a load of 100 to 140, over 69.4 s:

| | Killed | Slowed | Paused | Cut off |
|---|---|---|---|---|
| A follower | 1.11 | 1.11 | 1.18 | 1.17 |
| The leader | 1.18 | 1.20 | 1.21 | 1.22 |

Rolling pauses of 2 s (`--nodes 28 --mbit 4 none-local rolling-pauses`) then took 59.2, 65.8 and 66.2 s over 42.2 s. That is 1.40 to 1.57, where the aim is 1.25 and 0.6.0 had 72.7 over 57.8 s.
The exchange has got shorter, but each round that needs all nodes still waits out a pause. The links idle for 8 to 10 s before it and 8 to 16 s after it.

**Why the rest misses.** A lost node of 16 has a sixteenth of the finished ranges and a sixteenth of their keys' first copies. Sending those again, with the open ranges, is 60 to 80 MB beside the job's 490, which is 1.14 by itself.
A silent node adds the 3 to 4 s until the job does without it, and a leader the 4 s of its lease. Open ranges go on pulling from the other origins meanwhile, but are then dropped whole.
A range that replaced one source and kept its other slices would turn those seconds into work. The next section has that.

## Keeping the other slices

An attempt that is stopped now writes the slices that came whole to a scratch file. If their origin is down, the leader hands such ranges back to the same owners, which ask only for what is new.
Slices that go by heads are not kept, so this does little for CDX lines.

Single runs on 2 GB of `urls`, with the fault at 90%. Seconds are until `job wait` returns, and MB are the kernel's.

| | Before (6085cb1e), at a load of 20 | After, at a load of up to 100 |
|---|---|---|
| No fault | 53.5 s, 368 MB | 55.8 s |
| Killed | 1.14, 415 MB | 1.14, 414 MB |
| Paused | 1.22, 433 MB | 1.18, 414 MB |
| Cut off | | 1.18, 416 MB |
| The leader killed | 1.20, 430 MB | 1.18, 419 MB |
| The leader paused | 1.22, 431 MB | 1.18, 414 MB |
| The leader cut off | | 1.18, 414 MB |
| The leader slowed | 1.25, 432 MB | 1.15, 410 MB |

A silent node now costs the bytes of a killed one. Those are worth 2.5 s, but only about 1 s was gained from fault to commit, since the last ranges end unevenly. **1.15 is still missed.**
Keeping slices without handing their ranges back saved nothing.

Handing ranges back for an origin that is only slow sent 17 MB less, but took 66 to 70 s, against 61 to 64 without. The cause was not found, so it is not done.
With that rule no fault took 55.0 s, a slowed follower 66.7 and a paused one 66.2. The table was taken before it.

## Rolling pauses cost a pause for each round

On 28 nodes at 4 Mbit/s they took 62.5, 63.4 and 70.6 s over 46.1, or 1.36 to 1.53. The guess was that owners wait for the paused origin. They hardly do: links are 69% full in place of 76%.
A trace of the leader's calls showed seven rounds that need every node. Each begins as one pause ends, and so waits out all of the next.

| Round | Seconds |
|---|---|
| Listing the files; listing them again | 2.0; 2.0 |
| Reading the input; sampling | 2.2; 1.9 |
| Vouching for files before the commit | 1.6 |
| The last count; counting again, after a race | 1.7; 1.8 |

That is 13 of the 17 s, and 1.25 needs three rounds fewer. Reading could begin during the second listing, and the two counts come after the verdict, so only the report need wait for them. Neither was built.

**That cost does not depend on the job's size.** With only 28 MB, three jobs took 1.4 to 1.6 s with no fault, and 14.5, 16.6 and 18.5 s with the pauses, at a load of over 100.
So pauses add 13 to 17 s even to a job with hardly any bytes, and 1.25 cannot hold for one that takes under about 50 s. Each gain in the exchange makes the ratio worse.
Leaving out both counts would take 3.5 s off the best run above, and still give 1.28.

## What 1.15 leaves for one fault

With the other slices kept, a lost node makes 414 MB of 368, which is 1.125 if time follows bytes. In a job of 56 s, 1.15 then leaves 1.4 s for all else.
A killed follower is noticed at once, and fits. Silence or a lease takes 3 to 4 s, which gives 1.18 to 1.20, and 1.18 was measured.
To fit, a node would have to be given up in under 1.4 s, and then every pause of 2 s would set off that repeated work.
