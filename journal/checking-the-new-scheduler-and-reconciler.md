# Checking the new scheduler and reconciler

After 0.9.0, early plans, gathered slices, one reconciler, gaps in small merges and remembered removals all came at once. A model that wrote none of them did the checking.
It read the diffs for weak spots, tried those on the real program, and then judged each test that had been changed or removed. The code was still changing, so each run is of the build of its time. The machine was shared, at a load of 50 to 100.

No run lost data, gave a wrong answer, hung, or passed the byte bound or `--memory`. The finds were of balance, and one gap in takedowns.

## What it found

| Find | Seen | Now |
|---|---|---|
| One slow node and any restart put most of a first night on one node, often the slow one | 2.8 to 6 times the mean of six nodes, in 5.5 to 6.3 s. With 0.9.0, at most 1.27 times, in 3.2 to 3.7 s | Fixed: owners had been blamed for the restart, as for a cut link. Then at most 1.34 times, in 3.7 to 3.9 s. `slow-node-gets-most-ranges` |
| A leader that takes over after an early plan does not split the range that late input overloads | That range has 19 times the mean; 1.4 with one leader | Fixed if that leader holds the plan's model: `new-leader-keeps-overloaded-range`. Open if it does not, as after a restart: `restarted-leader-keeps-overloaded-range` |
| A takedown by URL left the page's text and screenshots, which Browsertrix keys as `urn:text:URL` and `urn:view:URL` | Served after `--url '*.example.org'` | Fixed. Six patterns then held for `cat`, look-ups, CDX queries and the next `submit` |

The first was noticed only because a script for something else printed each node's number of segments. The fault tests judge answers and bytes, and few of them judge where a table ends up.

## What it tried without result

The scripts were throwaways. They compared each table with `LC_ALL=C sort` or a model, and most also its D and the bound.

| Runs | What |
|---|---|
| About 2,100 jobs | Chains of nights, merges, removals by list and by prefix, appends, takedowns, lifts, rollbacks and restores, with `--keep-removed`, `--undo-removals` or neither. Uploaded, shared and local input, 1 to 400 ranges, keys that crowd into one range, and restarts between jobs |
| About 200 jobs | First and later nights on 5 or 6 nodes of 64M to 256M, with one node slow or its mount held. Its keys were like the rest, before, behind or amid them, all one key, or of another kind. Plain, gzip and ordered input. The leader, an owner or that node was killed, paused or stopped, in some runs just as ranges were split, or the job was cancelled. About a third were too small for an early plan |
| 36 jobs | Links of 15 to 80 Mbit/s, keys that leave little of the bound, and up to three pauses, cuts, resets, frozen or full disks. The most that one used of the bound was 0.73 |
| 39 jobs | All nodes were killed at the commit, and the input and one machine's data deleted. Ordered and random input, racks, and two nodes on a machine |
| 11 rounds | Three first nights at once on 8 nodes of 64M, beside a slow node and appends. The peak was 47 MiB |
| About 110 faults | Drains, also with a kill, rot, and empty and old disks, beside appends and merges. Every table became safe again, drained nodes were empty, and no third copy stayed |
| 32 upgrades | 0.9.0 was stopped or killed in an upload, a first or later night, a merge or a mirror. The job then committed, and its tables, backups and datasets were whole |
| 4 recordings | [The recorder](../tests/recorder/README.md), with other seeds, mixes and faults, for 100 to 120 s each. All held. Their nights were too small for an early plan |
| Single runs | A late file that changes or hangs beyond `--patience`, and a drain meanwhile. `sort` with packed spills on keys that change kind. One URL's captures under two keys, with 24 sets of CDX parameters. `job explain` for queued and cancelled jobs, with drained, paused and restarted nodes, and with a token for another table |

With a late node and disks of 40 MiB, a first night once failed for want of room where 0.9.0 just fitted. Both fitted in 50 MiB, and neither in 34. That is one run at the edge, and was not followed up.

The changes for other S3 servers and the probing of HTTP clients were only read. No run had more than 8 nodes or about 200 MB in a job, a data disk that hangs for reads, or the append log, which is not wired in.

## Changed and removed tests

| Test | Verdict |
|---|---|
| The rebalancer's nine, now the balancer's | As strict. The one with a failing check now runs ten times as long, and no longer asks that the move has ended |
| The repairer's, now those of the reconciler and of spread copies | As strict, but for one. The spread copy no longer waits for a check of the mirror's sender, since the copy itself makes one. The test asserts only the counter that has the node do so; `copy_stored_file` does |
| `node_health_test`, now `speeds_test` and `owner_pace_test` | Eight of eleven carry on. The other three were of an origin's queue and a slow sorter's first ranges, and went with that mechanism. The case of the first find now judges a slow node's share on the real program |
| `AnAttemptAsksForNoSliceThatAStoppedOneHasKept` | Attempts no longer stop for that. The gatherer's tests count each origin's openings, though not over 200 seeds |
| `AStragglerThatTheBudgetCannotReplaceIsWaitedFor` | Its old set-up can now afford a replacement, and asserts that. A new one with larger ranges keeps the old assertions |
| Each attempt covers each split once, in the simulation | As strict: at most once while it gathers, and exactly once before it may merge |
| The survival judge, and the chains of nights | Stricter: rot, racks, health, and no deletion that the guard must refuse. Cancellations are still required of the chains that are made for them |
| `RangesAreEven`, 80,000 ranges to 10,000; the thin link's window; the overhead of a packet | They follow the design. The limits on evenness and on a key's debt are unchanged, and the overhead is now the higher, computed one |
| `move_trades_sound_copy_for_rotten` | It makes its state by a rename, in place of luck. Trigger and verdict are the same |
| Submits that now have `--undo-removals`, and a `rollback` that now names its version | They follow the manual. The fault tests' clients therefore never meet a remembered removal; the recorder's do |
| The clerks' check that the version before is kept | Weaker after two appends in a row, where it no longer asks for the job's version. The recorder's model still does |
| Checks of `diff` that leave out its `!` lines | As strict for keys. The recorder and the fault tests judge no such line. A test with views, restores and a new leader was added |
| `test_a_merge_sends_a_long_list_once_however_many_nodes_there_are` | It had become weaker: with 96 bytes a key allowed for marks, the list could be sent twice. Marks take 79, and the allowance is now 80, which leaves about the old slack |
| The night after a merge under a takedown; a planted bug in D; `going_back_touches_nothing` | As strict. The first pins three nights in place of two, and the last also tries 0.9.0, from which it now upgrades |
| The refusal of `showResumeKey` with `sort=reverse` | That query is now answered, with a test, and a given `resumeKey` is still refused. Such an answer ends at its `limit` with no sign that more lines match, as the manual says |
| Four marks of open bugs that were deleted | Their cases' triggers and limits are unchanged. One bug is only narrowed, and has a new mark |
