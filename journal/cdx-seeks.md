# Seeking the last and the closest capture

## The problem

`limit=-N`, `sort=reverse` and `closest` read all of a URL's captures, and `limit=-N` read them twice. With a filter, each line is parsed too. On a million captures a query like warcprox's took 12 s, and its time-out is 2 s.
The target is 20 ms, with the same answers.

## The design

Nothing reads backwards. A *step* asks a holder for the key that is about N lines from another. The old forward scan then runs on the stretch between two such keys, and N doubles from 16 to 2,048.
A step is only a hint, so a poor one costs time and never an answer. That is why a spread copy can give one from a sample of its files, and a view from the table that gets least far.

- **`closest`** writes rings of growing distance. The order of keys is not that of times: `2014` stands for its last second, and month 13 for December. `bounds_of_ring` walks the tree of all timestamps, and gives the few stretches that can hold a ring.
- **`collapse`** depends on earlier lines. Its state is known once a line has reached each of its tests in turn, so a stretch gets a lead-in that grows until then.
- **A taken-down prefix** that a step lands in is jumped over, and left out of the scans.
- **Up to 32 KiB of lines** are read once and kept, so an ordinary URL still costs one call.

`resolveRevisits` depends on all earlier lines, and `closest` over several URLs has no order to seek in. Both still scan.

## Options

| Option | Verdict |
|---|---|
| Pages that run backwards, from a reverse cursor at the holder | The cursor was built (e9f6f966) and never used. The spread merge, the matcher of takedowns, the view's merge and `collapse` would each need a backward twin |
| Count back by ordinals | A spread copy has none, so a lost machine would stall these queries until the repair |
| Bisect on the time, with no new request | About 30 reads, and only for one URL |
| Merge two cursors outwards from the time | Misplaces short and odd timestamps |

Only the chosen one was measured.

## Measured

`python3 -m bench.seeks`: four nodes on four cores of a machine with a load of 60 to 150, and a million captures in 161 parts. Milliseconds; medians of 50, and single runs for 0.7.0.

| Table | Last, with a filter | Last, with `collapse` | Reverse, 10 | Closest, 10 |
|---|---|---|---|---|
| Mirrored, 0.7.0 | 12,393 | 14,623 | 358 | 413 |
| Mirrored | 5.6 | 11.3 | 5.6 | 6.6 |
| Spread | 6.0 | 11.9 | 5.7 | 6.5 |
| Spread, a node killed | 11.2 | 16.2 | 10.8 | 13.1 |
| With deltas and removals | 6.4 | 7.8 | 6.2 | 7.3 |
| And 11 years taken down | 6.9 | 11.2 | 6.1 | 8.2 |

The worst of each 50 was 8 to 90 ms. A seek makes a dozen calls or more in turn. Most of them find the right range by its first key, since an open table has no splitters. Giving it those is the next step.

On 200,000 captures, whole answers in reverse take 0.3 s (0.7.0: 2.1) and by `closest` 0.8 s (2.5). Queries that must see every line take 0.7 to 1.7 times a scan's time.

## What failed

- A cap on each lead-in was not enough. `closest` with `collapseTime=6` and no limit took 33 s, against the scan's 1.6: each ring has several stretches, most of them empty, and each read a month again.
  Empty stretches now get none, and a query has one credit for all, after which it scans. That takes 1.7 s. The two were measured only together.
- After a node was killed, single queries took 250, 510 or 760 ms. A call whose holders had all failed waited 250 ms before it asked where the range was. It now asks at once.
- Not fetching ahead after a look-up's first page made no difference that could be measured (6.0 against 5.6 ms). It stays, since it spares the holder a page.
