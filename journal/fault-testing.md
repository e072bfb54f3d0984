# Fault testing on real processes

The harness and its checker were written apart from the product, from its documents and commands.
tests/faults/README.md says what they check. All runs below had 12 cores of a 32-core machine whose load average
was between 75 and 120.

## Choices

- **Real-host mode, a namespace for each machine.** `cluster up` puts every node on 127.0.0.1, where a filter
  cannot tell who sent a packet, and leaves TLS off. Routed namespaces give one-way cuts and capped links.
- **A preloaded shim for power cuts.** It copies a file or a folder's listing aside at each fsync, and a cut
  rebuilds the folder from those copies. It cannot see etcd, which is Go and makes its own system calls.
- **Traps, not timing, to hit the commit.** The shim holds back the write that contains the manifest until the
  fault has struck. The product has no hooks.
- **One victim a run.** Rot is silent, so nobody outside can know when it has been repaired. Letting one
  machine take all the data loss keeps every run within the promises.

## Bugs found

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Seeds 19, 29, 39 | Files stayed for ever after `rm` | A damaged file left the inventory, so the leader never ordered it deleted | "Clear damaged files away once they are replaced" |
| `add_and_drain` | The drain never ended | A spread range that was safe without the drained node kept its segment there | "Take a spread range's segment off a drained node" |
| `all_disks_full` | The client blamed etcd, and the log advised emptying the keepers' disks | The keepers' errors were dropped | "Tell the client why there is no leader" |
| `lasting_cannot_be_dialled_leader` | No job could finish | The leader still reached etcd and the keepers, so it kept its lease while it heard nobody | "Step down when no other machine reaches the leader" |
| Seed 2004, 1,000 nodes | No leader for 70 s after one machine was cut off; reads failed | Every node opened TLS connections to etcd, timed out and retried | "Let most nodes ask a keeper who leads, not etcd" |
| `job_too_large_for_the_disks` | A failed upload held its space for 60 s | Pages still on their way brought the discarded file back | "Free a failed upload's space at once" |

The seeded faults heal within 6 s, so they could not find the fourth. Reading the leader's code suggested
it, and the `lasting_` cases, whose faults never heal, were added for it.

Seen and not fixed. None loses data:

- A dead link between two followers, or a follower that cannot be dialled, stalls a small job for about 30 s.
  A follower that cannot dial stalled an upload for 60 s, and that case once took 98 s in all.
- With most keepers' disks full there is no leader, so `rm` cannot free space, and the error takes 120 s.
- `crash_free` also turns false after a disk error, a broken connection or a straggler. The checker only
  demands that some fault came before.

## Tests that were wrong

- `scrub_finds_rot` destroyed a second machine once `ls` showed nothing at risk. That was 40 ms after the
  scrub's find and before any heartbeat, so it destroyed the last copy. It was changed to wait until `verify` passes.
- The planted bug "removal is forgotten" went unnoticed in six runs of one round each. With the usual four
  rounds it is caught.

## A second look at tests that were changed after they failed

A checker that wrote neither the product nor these tests judged each change. Only the first two and the audit of one
follower at a time are in the history. The others were made before their first commit, so those verdicts rest on
the test as it stands, the code and limits.md.

| Test | Was it wrong? | Was the replacement as strict? | Now |
|---|---|---|---|
| `scrub_finds_rot` | Yes. It took a second copy before the first could be repaired, which no promise covers | No. `verify` reads and checks every copy, so it could have set off the repair itself | It reads nothing until the leader has had the damaged files deleted and `ls` shows two copies. Passes |
| Planted bugs, four rounds | Yes. It tried the harness with a quarter of the workload that real runs have | Yes. The same bugs must be caught, and the product's runs did not change | Kept. A forgotten removal is caught by chance, not by design |
| `connection_test.cpp` | Yes. Nagle's rule on the test's own socket held back the byte whose deadline it checks | Yes. The product's socket and all assertions are untouched | Kept |
| `test_skew.py` | No. The product misses 1.5 | No. Six of seven cases could reach 2.5 unseen, though two of those were never seen above 1.32 | A miss is expected only with under four ranges a node, and is in docs/promises.md |
| `ledger_test.cpp` | It held a slice to more than the promise needs, and showed that the written argument was false | Yes for the promise, but its sum for three nodes left nothing for commands | The sum includes them. docs/byte-bound.md is corrected, and lists its gaps |
| `sampling_test.cpp` | Cannot tell | It let a plan have 11 of 12 ranges | It demands all 12, with the same 1.5 on balance. Passes |
| `test_honesty.py`, upkeep | No. Upkeep should be only what flows with no job, and gathering the report is not | No. It allows 16 KB | That ceiling stays. `test_a_job_adds_no_upkeep` states the rule as an expected failure: a follower sent 283 B between two heartbeats, against 140 B at rest |
| `test_honesty.py`, load | Cannot tell. `load` deals stretches of lines, so a chunk need not be one stretch | Strict enough. It allows a break in 500 lines, and placing by value would break at most lines | Kept |
| `test_honesty.py`, one follower at a time | Yes. It needed a moment in which no follower sent a heartbeat | Yes. Each is still held to the byte | Kept |
| `test_memory.py` | Cannot tell | The promise is checked in full: 64 MiB with no slack, by the report and by the kernel | Kept. The miss with many origins is in docs/promises.md |

Four runs of the skew cases on overloaded cores gave 1.21 to 1.58 sorted, 1.49 to 1.88 reversed, 1.41 to 1.48 with
tenfold input and 1.28 to 1.45 with a tenth under one host, all with 26 ranges. The three cases with more ranges
gave 1.11 to 1.23.

`job_too_large_for_the_disks` waited 120 s for free space, which hid the upload bug. With 20 s it failed before
the fix and passes after it.

## Runs

| Product | Runs | Passed |
|---|---|---|
| 9dcc0b5, before any fix | Seeds 1-110 | 107: all but 19, 29 and 39 |
| 9dcc0b5 | The first 16 directed cases | 13: all but `add_and_drain`, `all_disks_full` and `scrub_finds_rot` |
| With the first three fixes (41ad312, built before its last rebase) | Seeds 1-1000 | 1,000 |
| 12773f5 | The 30 `lasting_` cases | 29 |
| With four fixes (d989eac, likewise) | Seed 2001, `--nodes 200 --machines 20` | Yes, 27 s |
| The same | Seed 2002, `--nodes 1000 --machines 50` | Yes, 76 s |
| The same | Seed 2004, as above with `--job-kib 65536` | No |
| With all five (e09b420) | Seed 2004, the same options | Yes, 169 s; the new leader came 4.4 s after the cut |
| e09b420 | All 47 directed cases | 47 |
| e09b420 | Seeds 1001-1100 | 100 |
| f8c7787, with the window on calls, on 8 cores | All 47 directed cases and seeds 1-100 | 147 |
| That, with the fix for uploads | Seeds 101-130, and four directed cases | 34 |
| 1cf01a8, after the last fix, on 16 cores | All 47 directed cases and seeds 3001-3450 | 497 |

The 1,000 seeds took 28 minutes, 24 at a time: 17 to 101 s each, with a median of 36 s. They ran 24,464 jobs, of
which 22,418 committed, and 43,323 reads. They held 4,359 faults, and a commit was held back for one 1,792 times.
Every run then lost all power and one machine. The jobs at 1,000 nodes were small, with one to three ranges.

The run on 1cf01a8 was made once, by the checker that took the second look, with the tightened cases. It had no
failure. It ran 14,110 jobs, of which 13,133 committed, and 24,321 reads, and held a commit back for a fault 810
times. The slowest cases were `all_disks_full` (123 s) and `lasting_cannot_dial_follower` (84 s), both known limits.

All six planted bugs are caught within seeds 1-6: a skipped fsync of a file, and of a folder; a range counted
twice; a commit before the second copy; a D that ignores range boundaries; and a removal that does nothing.
They were all caught again at 68ded23.

## The check of 0.2.0

Again by a checker that wrote none of the product, on 14 cores under a load of 15 to 60.

### What the usual runs did not reach

Nodes now log how a range's slices came and each repacked copy, and the harness counts those lines. In 84 usual seeds
no range was folded or came all as whole keys. So `--shapes` adds CDX lines marred with any byte, URLs of words,
repeats, sorted input and 1 MB keys; the usual seeds are unchanged. The `degraded_`, `gathered_` and `no_crash_` cases are new.
Nothing shows whether a merge took several passes, so that rests on `tape_merge_test.cpp` and `tests/test_memory.py`.

### Findings

No run lost a key or gave a wrong answer.

| Finding | Evidence | Outcome |
|---|---|---|
| A failed or cancelled job was held to a bound with D = 0, so one failed task made it not crash-free | `no_crash_cancelled_after_a_full_disk` fails before the fix | Fixed |
| A job can pass the bound with every node alive | 26 nodes, 24-byte random keys, one machine's packets garbled for 15 s: 20.6 MB against 19.4 MB. Three nodes were declared lost, one of them sound. A slow link reached 18.6 MB | A known limit. The report now names them |
| Repeated tails count as replication in a crash-free job | The same keys with one slow link: 81 MB for 50 MB of input, against 47 MB | A known limit |
| With 1 Mbit/s links behind 4 MB queues, etcd starves | A 24 MB upload failed after 140 s with a clear error. On 0.1.0 it had not ended after 240 s | A known limit |

**Is a loss declared at the verdict honest?** It is disclosed, but it does not keep promise 4. The node loses nothing
and stays in the cluster, and the declaration is made because the bound was passed. So once any task has failed, "the
bound holds while `crash_free` is true" is true by construction. It is still narrower than 0.1.0, where any failed
task switched the bound off. Pauses of 2.5 and 3.5 s never set it off. Keeping the promise would mean waiting for a
slow node, or evicting it, whenever doing its work again cannot be paid for. The harness no longer accepts such a
declaration as the fault that excuses `crash_free`, and demands that the bound really had no room.

**Folding** gave every key back in 10.4 million round trips under ASan and UBSan: each byte value at each place of
three lines, and random lines of marks and separators, from every starting place.

**`hmac.cpp`** is RFC 2104, and its test compares it with OpenSSL's for keys of 0 to 199 bytes. The case for it is
weak. It saves a share of 3 ms, only on clusters without TLS, and rests on calls that OpenSSL has deprecated. One
library call would be better kept, and has replaced it.

### Changed tests

| Test | As strict? |
|---|---|
| `election_test.cpp` | Yes. The dropped branch tested `confirm`, which only tests called and which is gone. A lost quorum must now refuse a write |
| `reading_test.cpp`, `test_exchange.h`, `test_nodes.h`, `test_leader.h` | Yes. They follow new formats and calls, with the same faults and more. The simulated gathering moves no keys, hence `gathered_*` |
| `all_disks_full` | Stricter: the error must come within 40 s |
| `sort_keys_test.cpp` | Stricter: the cursor gets unsorted keys |
| `test_honesty.py`, `test_skew.py` | Stricter: each lost its expected failure |
| `ledger_test.cpp` | Stricter: a slice may cost 3,804 bytes where it had 4,000, and whole keys are covered. The sum for three nodes moved to `sizing_test.cpp` |
| `sampling_test.cpp` | Yes: one changed argument |
| `whole_keys_test.cpp` | Yes. Small keys now go whole unasked, and both refusals are still checked |
| `runs_test.cpp` | Yes. The rule for credit changed, and 13 is what docs/byte-bound.md gives by hand |
| `test_partial_uploads.py`, `a_cancelled_local_load_stops` | Yes for their subject: all three fail on 0.1.0. Their first versions were never committed, but what failed them is real, and is the last finding above. A silent client's 30 s has no test |
| `RangesCountAsKept...` in `recovery_test.cpp` | It demands the exact count of surviving segments. Its first version was never committed, so the two cannot be compared |
| `store_test.cpp`, damaged files | Yes. The sound files are still an exact set, and the damaged ones an exact count |
| `test_honesty.py`, one follower at a time | Yes. Each follower's two totals are still exact, and no assertion ever joined two followers |

### The checker's own failed runs

| Run | Why | Change |
|---|---|---|
| `degraded_lopsided_wide`, twice | The data was right, but no range mixed whole keys and heads, which is the case's purpose | Its keys were changed until some do |
| `degraded_huge_wide` | The checker refused 26 oversized parts. Each was one key, as docs/commands.md allows | A part of one key is exempt |
| The garbled link above | It demanded `crash_free` | Kept as `no_crash_garbled_wire_wide`, which accepts the known limit and so is less strict |
| Planted bugs, twice | A finding that was not UTF-8 stopped the first run. In the second, one case ended in an error of the harness, probably because the leader held the table's only range | Both fixed |
| Planted bugs, a third time: seven of eight caught | A flapping case missed the bug in degraded reads. If the holder leads, readers only wait for it | The case moves the leadership first. It then caught the bug in 10 of 12 runs, and in 16 of 16 once no rebuild could start meanwhile |

A second checker, who wrote neither the product nor these tests, judged the five changes:

| Change | Was the test wrong? | Is the replacement as strict? | Now |
|---|---|---|---|
| Keys of `degraded_lopsided_wide` | Yes. Its only finding, both times, was that its own input had not reached the mixed path | Yes. No assertion changed, that one included | Kept |
| A part of one key may pass the part size | Yes. A key cannot be cut, and the manual of 0.1.0 already gave a longer key a part to itself | Yes. Such a part is too large only if its key is. Two keys, or two copies of one, are still held to the size | Kept |
| The garbled link may end in `declared_lost` | **No. The product breaks promise 4.** Every node lived, retries count as sorting, and the bytes passed the bound. A loss declared afterwards, because of those bytes, is no crash | No. It could no longer fail on the bound: any overrun became a declared loss | The first assertion is back, with the same workload. The product is not fixed, so the case can fail |
| Two errors of the harness under planted bugs | Yes. One could not print a finding, and the other left a case with no holder to lose | Yes. No check was dropped, and an error of the harness still does not count as a catch | Kept |
| Flapping cases move the leadership first | Yes. They missed a planted bug | Stricter: the same reads, which now change copies | Kept |

The `no_crash_slow_link_*` cases also accept a loss declared for its bytes. That was not a response to a failure, but it
has the same gap: they show that an overrun is disclosed, not that the bound holds.

### Runs

| Product | Runs | Passed |
|---|---|---|
| 5fb4832 with the log lines | The 54 earlier directed cases; seeds 20001-20084 | 138 |
| The same | Seeds 20101-20128, 16 MB jobs of the new shapes | 28 |
| With the fix | Seeds 20201-20216 on 26 nodes: 2,759 ranges of whole keys, 508 mixed, 1,570 folded | 16 |
| The same | Seeds 20301-20314, with sorted input and 1 MB keys | 14 |
| c69a0ac | Seeds 20101-20128 again, for the fix; seeds 20401-20403 on 60 nodes | 31 |
| c69a0ac | `tests/attack_bound.py`, 26 nodes, seeds 20001-20002: 46 jobs, at most 0.40 of the bound | 46 |
| 0aba3a2 | All 83 directed cases; seeds 20501-20560, 20701-20716 with 16 MB jobs, 20801-20808 on 26 nodes | 167 |
| 0aba3a2 | The three flapping cases as they now are, four times | 12 |

## The check after the last fixes of 0.2.0

By the second checker, on 32 cores. No product code changed after d4c981b.

| Product | Runs | Passed |
|---|---|---|
| d4c981b | All 83 directed cases; seeds 21001-21120, 21201-21232 with 16 MB jobs, 21301-21316 on 26 nodes. Made once: 4,963 jobs and 9,785 reads | 251 |
| The same | `no_crash_garbled_wire_wide` six more times, to see how often it fails | **5** |
| The same | `brief_cut_among_many_origins`, first version | **0 of 1** |
| The same | That case as it now is, three at once | 3 |

No run lost a key or gave a wrong answer.

**The garbled link still breaks promise 4,** in one of these seven runs: 22,455,579 sorting bytes against 19,364,570,
or 1.16 times the bound, with every node alive. The report disclosed it. It is not fixed.

**The new case** cuts two follower machines apart for 5 s, on 72 nodes whose dead-path limit is 4 s, beside other jobs
and reads. Then it cuts all power and destroys one of the two. In each run 11 or 12 of 47 ranges were finished after
asking again, no task failed, and the job stayed crash-free at a tenth of its bound.

Its first version waited for `job status` to say `exchanging`. On the full 2 Mbit/s links that answer took 10.9 s, and a
small `cat` 10.4 s. So the cut began 1.9 s after the last range was merged, and the only finding was that nothing had
asked again. The cut now begins once 3 MiB have crossed the links. Workload, seed, length of the cut and assertions are
the same. Nobody else has reviewed this change.

### The last three changes to the product

0.1.0 and 0.2.0 refuse each other in both directions, with an error that says why, and 0.2.0 read a table of 0.1.0.
Reading the other two changes showed no way to a wrong answer: a slice is asked for again only while none of it has
arrived, and the packing effort only chooses a codec. These points come from reading alone:

- Tries grow with the origins, and each waits out the dead-path limit. At 999 origins a lasting cut can hold an attempt
  for 16 tries of about 9 s, unless a race wins first. Until then the leader does not learn of the cut.
- A range reports only the last origin that it asked again, and none if it is called off. So `declared_lost` can miss
  a node, and bytes that a called-off attempt drew twice are counted but blamed on nobody.
- A range's own note of its sorting bytes leaves out the failed call, which overstates what is left for races. The
  report's counters come from the sockets and include it.

The changed trigger of `brief_cut_among_many_origins` was read by the author of the retry, who did not write the test. It
changes only when the cut starts, and the case still fails unless a range was finished by asking again across the cut.

Seeds 1 to 1,000 were then run once at 44b1455, and all passed: 31,926 jobs, of which 29,687 committed.

## The check of 0.3.0

By a checker that wrote none of the product or its tests, on 32 cores.

### Promises that had no check that could fail

| Promise | What was missing | Now |
|---|---|---|
| Every node vouches for its files before commit | Both cases that lose a node before commit lose the one whose sync holds the commit back, so the leader learns of it anyway | `owner_vanishes_just_before_commit`, and the planted bug `commit-without-asking` |
| Runs that fail to sync are no copy | Only a seed could hit that moment, by chance | `origin_fails_to_sync_before_commit` |
| An origin sends no more than a call has paid for, and gives the same reply again | `purse_test.cpp` assumes it | `slice_server_test.cpp` |
| `crash_free` is false only after a loss | Any earlier fault of any kind excused it | The logs must show a loss or a takeover. On shared input it must fall within the job |
| Only a node at fault is declared lost | It was checked only for losses that a committed report named | Every loss in the logs |
| A packed report is the same under the next leader | Only keys, input bytes and D were compared | Seven more fields |
| The counters hold one copy of the keys, no less and no more | No lower limit under faults, and an upper one only in `no_crash_*` | Both, for each crash-free job on long random keys |
| No node passes `--memory` | Only `--outages` looked | Every report |

Receipts, numbered commands and the throttle already had checks: `roster_test.cpp` and each seed's last blackout,
`orders_test.cpp`, and `deep_queues_*`. Nothing outside a node shows which codec a packet had, or whether a declared loss
was needed.

### Changed tests

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Two cases of `recovery_test.cpp`, changed after they failed | Yes. They were about a failed range, and their fault hit the sync of the runs | Stricter: the repeat must wait for another range. The fault that they had by accident now has a test of its own |
| `ANodeThatSpoilsMore...` in the same file, removed | Outdated: no loss is declared at the verdict now | Yes. Four cases cover when a loss comes and whom it names |
| `checker.py` no longer demands that the bound had no room | Outdated: a loss now comes before the bytes are spent, so the total may end anywhere | **No,** and clients cannot see the fund. It demands a real, earlier loss of a node at fault, and `no_crash_*` accept none |
| `mirror_takes_no_keys_from_rotten_runs`, changed after it failed | Yes. The harness opened a run that the finished mirror had rightly freed | Yes. No assertion changed, and the damage must still be noticed |
| `ARaceStopsAtItsCap` in `ledger_test.cpp`, removed | Outdated: the cap moved from the origin's ledger to the owner's purse | **No.** It ran a real origin, and its successor a model that obeys. Restored by `slice_server_test.cpp` |
| `counted.py` | It excused a declared straggler | Stricter: that excuse is gone, and replication has a limit |
| `retried.py` | No | Yes. The old case has the same keys, cut and assertions |
| `disk_shim.cpp` | Yes. Its copy of a whole file counted as the node's memory | Yes. It saves the same bytes |
| `test_upgrade.py`, `test_cluster_setup.py` | No | Stricter: they only gain cases |
| `test_sort.py` | Outdated: the size that is sorted in one piece went from 2 to 16 MiB | Yes. The cases follow that edge, and a new one takes the awkward keys through runs again |
| `sizing_test.cpp` | No | Yes. It counts the new messages too, at their longest. A range's price rose to match, and the budget pays it |
| `effort_test.cpp` | Outdated: [the rule](busy-cores.md) was changed on measurement | Looser by two periods, as the rule is. It now also demands that the first two change nothing |
| `window_size_test.cpp`, `roster_test.cpp`, `codec_test.cpp`, `network_test.cpp`, the simulated leader and nodes | No | Yes. New names, parameters and cases; no expected value changed |

**Two timeouts in `test_honesty.py`,** at a load of over 200 and before any job, are the test's. A *quiet moment* is two
runs of `ss` and an HTTP request between two heartbeats of one follower, which are 400 ms apart. If a reading takes
longer than that, there is none. At rest four nodes send what they did in 0.2.0, as often, and the request goes no further
than the leader. That verdict rests on the code: at a load of 250, 25 readings took 0.12 to 0.32 s and 16 were quiet, so the
timeouts were not reproduced. The tests are unchanged, and passed once at a load of about 190.

### Findings

No run lost a key or gave a wrong answer. All three bugs are fixed.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Reading, then `NorDoTheHoldersOfADatasetsChunks` in simulation | The leader aborted | Holders of a dataset that came up one by one each cost the fund a sort. It ran dry with no node at fault | "Let a chunk holder's first sort be free, however late it reports in" |
| The new limit on replication, in 8 seeds | Crash-free jobs had up to 1.17 copies as `replication` | An owner with a full disk had no keys of its own, so it got a whole range as tails. The next owner's keys crossed again in its spare | "Count a spare as sorting when an earlier owner had its keys" |
| `lasting_pause_node_follower`, once | An upload failed after 207 s, and blamed a sound node | Nobody called off a load's copy to a paused node. Two took all of a small node's copying threads. 0.2.0 has the same code | "Give up a load's copy when its target falls silent". `uploads_go_round_a_paused_node` fails before it |

The second fix is not exact. A spare has one counter, so up to an eighth of it and 4 KiB can still be a repeat that counts as
`replication`.

Seed 17 failed because a job was not crash-free though no fault was on record. The harness had paused the leader's machine
to back it up, and on overloaded cores that took about 8 s. A backup that lasts over 4 s is now recorded as the fault that it
is, which happened in 8 of 1,000 seeds. A shorter one excuses nothing.

### Runs

Each was made once. Several ran side by side, at a load of 180 to 280.

| Product | Runs | Passed |
|---|---|---|
| With the first fix | All 91 directed cases | **90** |
| The same | Seeds from 1 up, stopped for the second fix after 289 | **280:** not 17, 48, 69, 76, 90, 129, 141, 157 and 216 |
| With two fixes | All 91 directed cases; seeds from 1 up, stopped for the third fix after 348 | 439 |
| The same | `uploads_go_round_a_paused_node` | **0 of 1** |
| With all three (a96a19e) | That case and both `lasting_pause_node_*`; then all 92 directed cases | 95 |
| a96a19e | **Seeds 1-1000** | 1,000 |
| a96a19e | Seeds 31101-31112, 16 MB jobs of seven shapes; 31201-31208 on 26 nodes | 20 |
| a96a19e | `--outages`, seeds 31001 and 31002, 100 nodes on 10 machines | 2 |
| a96a19e | Planted bugs | All 9 caught |

The 1,000 seeds took 12 minutes. They ran 23,676 jobs, of which 21,631 committed, and 43,196 reads, and held a commit back
for a fault 1,775 times. Of the committed jobs 19,881 were crash-free, at up to 0.63 of their bound, and 110 had declared a
live node lost. No node took over 51 MiB there, or 55 MiB with 16 MB jobs. Every job that committed in a `no_crash_*` case was
crash-free, in all three passes.

### The second check

By another model, which wrote none of the product, its tests or the changes above.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A slow backup is a fault | Yes. The harness froze a machine and left that off the record. In seed 17 it was the leader's, and its lease ran out before the first recorded fault | Yes. The logs must still show a loss. Like any pause, it excuses a later declared loss of that machine. The 8 seeds that recorded one pass without it too, and seed 17 had none when it passed |
| Checks moved and added in `checker.py` and `outages.py` | No, but incomplete | Stricter. Each old condition remains, and memory has the same limit. Seed 48's failing record passes the old checker and fails the new |
| The promises' wording | Yes. "One copy" left out the spares that durability needs | Yes, but for replication. That row gained two exceptions and a known limit. The limit, an eighth of a spare and 4 KiB, falls short of "whatever was sent again" |

Reading the three fixes found nothing that loses keys or passes the bound. It found these, none of them reproduced:

- `RangeAccounts::close` adds a spare to what the next attempt owes even if it was never sent, or already counted as `sort`.
  That errs towards `sort` and is paid first, but can empty the fund sooner. A first spare that the leader orders separately
  is not added, so its keys can count as `replication` twice.
- Repairs of a dataset's chunks count as `load`, so they too now give up on a target after 5 s of silence. At 1,000 nodes
  the leader allows 13.4 s. The repair is tried again.
- The leader still aborts if the fund runs dry with no trouble on record. No other way there was found.

| Promise | What the harness leaves unchecked |
|---|---|
| Committed output is the input, in order, on two machines; no partial read; a verdict for each job; exact D | Nothing |
| Exact byte counts, and the bound | It takes the report's counters on trust, but for a lower limit on their sum. Only `test_honesty.py` compares them with the kernel's |
| Replication is one copy | The limit is off wherever nodes share a machine, and after any damaged file. It applied to 263 of the 517 crash-free jobs on long random keys below. The 108 excused by damage kept it anyway |
| No node passes `--memory` | Only committed jobs' reports count. A peak after a node's last such job, or just before it is killed, is missed |
| Old releases' files, keys that move while a job waits, dead uploads | These have tests of their own, outside the harness |

All 92 directed cases and the fresh seeds 31001 to 31100 then ran once on the product of a96a19e, 64 at a time: **192 of 192 passed**
in 3.5 minutes. They held 2,892 jobs, of which 2,693 committed, 6,213 reads and 168 faults at commit. Crash-free jobs took up to
0.65 of their bound, and no report had a node over 49 MiB. The checker as it was before these changes accepts all 192 records too.

## Versions, lost input, later nights, and a bound with no escape

The checker wrote none of the product. The cases for later nights were written from the interface, before the code.

### Why a thousand seeds missed what an operator found

The seeds broke the cluster, but their users never made a mistake, and the checker believed the product about crashes.

| They never | Now |
|---|---|
| Lost input. `empty_disk` wiped a node's store and left its files | `lose_input`, `wipe_machine`, and `input_*` for files that go, shrink, change or arrive |
| Gave a pattern that some node does not match, or empty input | One job in ten does |
| Drained a node | `drain_node`, beside other faults |
| Restored a disk in place. `old_disk` made new inodes, which is what the product looked for | `restored_in_place` and `rolled_back` |
| Minded the order of two commits, since any order explained the reads | A job that was accepted before another began must commit first |
| Reset a connection, read by `export` or HTTP, repeated a request, or used gzip, headers or a table's earlier keys | They do |
| Asked for the status of a job that they had just cancelled | The nightly user does, and that found a bug of 0.3.0 |
| Doubted `crash_free`. Any `node_lost` in the product's own log excused it | The harness records each process that it ends or starts, and reads no log for this |

tests/faults/README.md lists what they still never do.

### Choices

- **A table's state is its versions, each a list of jobs.** A merge's keys depend on what it came after, so the search for an
  order of steps works them out as it goes. Taking the base from the report would have believed the product.
- **The kernel's count is TCP's sequence numbers at the router.** `ss` forgets a connection when it closes, which is just when
  faults matter, and packet counters include what TCP sends again. With no fault, 0.3.0 reported 38,003,347 bytes and the wire had
  38,024,487, heartbeats included. It lacked 55% after all nodes restarted and 1.6% after a cancel, with `unknown: []`.
- **A node may be called absent for 10 s after it was started or reconnected,** or until the harness has seen it up. That excuses
  `crashed`. The bound is lifted only by a restart, or by a silence as long as `--patience`.

A wrong guess: the first `restored_in_place` passed on 0.3.0. `cp -a` replaces a file that has other hard links, and the disk shim
links every file. With `cp -R` it loses the table on 0.3.0, as reported.

### Changed tests

| Test | Was | Is |
|---|---|---|
| The checker on `crash_free` | False needed some fault before, and a loss in the logs | Each node in `crashed` needs a kill, pause or cut of that very node. Failed and cancelled jobs too |
| The checker on the bound | Held while `crash_free` | Held also when it is false, unless a named node restarted or was silent for all of `--patience` |
| The checker on `declared_lost` | Each needed a fault on its machine | The field is gone, and the two rows above cover it |
| The checker on replication | One copy | One copy besides `repeated_bytes`, since tails that are sent again now count here. Two if the job had a base |
| `no_crash_*`, `brief_cut_*`, `long_cut_*` | `crash_free`, or a loss in the logs | `crash_free` |
| `a_cancelled_local_load_stops` | Looked for "matches no file" | The same check, for the new wording |
| The last blackout of seeds on three machines | An ordinary read | **Less strict, by the lead's ruling.** The read may fail if its error names `cluster recover`, and must be whole after that command. See [the known limits](../docs/promises.md#known-limits) |
| The repair before that blackout | `verify` of each table | Of each kept version, and all are read afterwards |
| `origin_destroyed_*`, `origin_falls_silent_*`, `owner_vanishes_*`, `lost_copies_are_rebuilt` | Four machines, of which two are lost | Six, with the same steps and demands. Four machines now have four keepers, so two lost there need `cluster recover`, which 0.3.0 did not |
| `add_and_drain` | Stopped the drained node | First runs `cluster replace`, as the drain now tells its user to |
| `await_keepers`, `follower` | All keepers; etcd on the first three machines | The keepers that run, which must also be `caught_up`; etcd where the cluster file has it |
| Every case's input | One file a node, named after it | The same keys, in files named `NODE.0` |
| All seeds | | They draw from more faults and commands, so a seed is not the run that it was |

Four new cases were changed after they had failed:

| Case | Why | Change |
|---|---|---|
| `night_holder_down_*` | It lost two machines of four | Six machines |
| `input_*_restart*` | It wanted a file's whole path, and the error gives the pattern and the end of each path | It wants the folder, and the file's name within it |
| `input_unmatched_on_some_nodes` | It wanted the first node with no file, and a load names the first to answer | A load may name any of them. A job must name all |
| `audit_night_*` | On keys that three bytes tell apart the job started afresh, so there was no later night to audit | URLs. `night_hostile_*` has those keys |

### Findings

Only the first of these gave wrong keys. No run lost a table or passed the bound.

| Found by | What happened | Outcome |
|---|---|---|
| `input_edited_*` | A file was rewritten under its old size and time after the job began, and the job committed the new bytes | Fixed |
| `input_*_shared_all_restart` | The error listed the first three files, and not the one that was gone | Fixed |
| 4 of the first 40 seeds | `job cancel` said "cancelled", and `job status` then said "running" | Fixed |
| Seeds 2, 50, 322, 323 and 331 | `merge -u` reported too few added keys, once 0 for 10,426 | Fixed |
| Seed 202 | A leader that had been cut off named a healthy node as crashed | Fixed: it asks first |
| Seed 315 | The same, 1.3 s after an election | **Open.** It depends on timing, so the seed can pass |
| `night_holder_down_appended` | With a holder gone, no file was recognised and all keys were sent | Fixed |
| `night_holder_down_rewritten` | All keys are sent, since the bound cannot pay for the base's ranges | Fixed since |
| `night_chain_dataset` | A dataset that is loaded again is not recognised by its files | Fixed since |
| `night_most_is_removed` | Each node fetches the whole list of removals, counted as `load` | **Open** |

Runs with no kill are not all crash-free. A job that ends while a node is paused or cut off names it, as `crashed` is defined to,
and the checker allows just that. The bound still holds for such a job.

### Runs

Each was made once, 16 at a time, on 32 cores under a load of 70 to 110 from other work. The product was still changing.

| Product, by its last commit | Runs | Passed |
|---|---|---|
| "Send a capture's SURT and timestamp as its first head" | All 235 directed cases, in 452 s | 231: not `input_unmatched_on_some_nodes`, `night_chain_dataset` and two of `night_holder_down_*` |
| The same | `tests/test_faults.py` on two of those cores, in 448 s | 9 of 10: seed 2 met the fault in `merge -u` |
| A little earlier | Seeds 301-350 | 46: not 315, 322, 323 and 331 |
| The same | Planted bugs | All 13 caught |
| "Pass over a failed node's machine when placing chunks" | Seeds 401-464, in 264 s | 64 |

The last 64 seeds ran 1,995 jobs, of which 1,517 committed: 452 on a base, 342 of those for under a tenth of their input, and 226
merges. They had 71 rollbacks and 3,439 reads, and held a commit back for a fault 110 times.

## The check after those changes

By a checker that wrote none of the product, and none of the changes that it judged.

### Changed tests

| Test | As strict? | Now |
|---|---|---|
| Two losses on six machines, not four | No: the second loss seldom takes a last copy | All also run on four, `night_holder_down_*` too. There they need one `cluster recover`, which 0.3.0 did not. The reason holds: two keepers of four could give a stale answer |
| The blackout on three machines, and `SS-` and `DD-` in the quorum table | No. An ordinary read was a promise, and it has been narrowed | Kept. No rule can both serve that read and notice a restored disk. A stale answer still fails the run |
| `add_and_drain` with `cluster replace` | No, and for no reason: five machines may have two down | The old case is back, and passes |
| `>=` for kept ranges, in `recovery_test.cpp` | No. Any count that was too high would pass | It must also be exactly the ranges that the new leader did not begin again. Passes |
| The gathering test there ignored races | No, and no race happens | The exemption is gone. Passes |
| Under 30 failed jobs in the simulation with nothing over | A new test, with its limit set after the result. Five of 3,000 fail, each after five to eight faults that all healed | At most five. Such work should wait and not fail, so this was a fault of the product. It is fixed, and the test allows none |
| `--patience 10s` in `test_honesty.py` | Its assertion is stricter, but it no longer demands that the job goes on at once | Kept. The bound with no escape allows the wait, which is now a known limit. With the default patience, six of six tries committed within 2.1 s of the kill |
| Doubled keys in `test_recovery.py`, and credit in the gathering test | No: keys now move early only if the bound can pay | Kept for that reason. The old input has a test of its own, and both demand the bound |
| `--sanitized` | It drops only the check of memory, which a sanitizer makes meaningless | Kept. Plain runs check it |
| `TightJob`, `lost_disks_test.cpp`, `catalog_faults.cpp`, the stand-in nodes, idle HTTP connections, `test_partial_uploads.py`, `test_missing_input.py`, the checker on crashes and the bound | Yes, or stricter | Kept |

The changes to `attempt_budget_test.cpp` and to the tests of S3 roots and URLs were not reviewed.

### Promises with no recorded check under faults and load

- Moves of copies had none. `move_*` now strike one in flight, and then destroy the holder that stayed.
- S3 input, exports on the nodes and the loss of a rack have only tests of their own, with single faults and no power cut.
- The checker does not hold failed or cancelled jobs to the byte bound. Only the simulation does.
- No test makes the metrics for ranges at risk or unreadable rise.

### Runs

Each was made once, 14 at a time, under a load of 20 to 110.

| Product, by its last commit | Runs | Passed |
|---|---|---|
| "Take out the rule for dear ranges, and journal the run on 256 machines" | All 248 directed cases, and seeds 4501-4540 | 245 and 40 |
| "Say that later jobs must leave a lost node out" (aa9f8bf) | All 248 directed cases | 245 |
| "Clear away a dead job's files that arrive late" (7981ef5) | Seeds 5001-5130 | 128: not 5023 and 5065 |
| The same | 34 directed cases: versions, merges, moves, drains, full disks and clearing up | 34 |

No run lost a key, gave a wrong or stale answer, or passed the bound. The 130 seeds ran 4,185 jobs, of which 3,127 committed, 948 on a base,
and 7,305 reads. They held a commit back for a fault 238 times.

| Failure | At fault | Outcome |
|---|---|---|
| `night_chain_dataset` | The product: a reloaded dataset is compared by key, not by file | Fixed since |
| `night_holder_down_rewritten`, on six machines and on four | The product: the job is too small to pay for the base's ranges, and sends all keys | Fixed since |
| Seeds 5023 and 5065 | The harness. A drain had moved a keeper's duty, and it waited for the former keeper to catch up | It reads the list again, and demands no fewer keepers. Both then passed, but only 5065 moved a keeper again, so `drained_keeper_hands_over` always does. Nobody else has checked this change yet |

The harness still does not follow an etcd member that a drain has moved, so later disk faults miss that member's new folder.

## The check of 0.4.0

By a checker that wrote none of the product. S3, exports on the nodes, HTTP uploads and racks had no recorded check under faults and load. Nor had the cache of digests,
since the harness kept all input in memory. `crowded_*` and `rack_lost_*` now cover them, and what those turned up led to `one_disk_full_*` and `one_without_s3_*`.

### Findings

No run lost a key, gave a wrong or stale answer, or passed the bound. No test was eased after it failed.

| Found by | What happened | Fix |
|---|---|---|
| Seed 7008 | `repeated_bytes` was too low: tails that a failed attempt never received were not repeats when fetched again | "Count lost tails as repeated, and answer 503 for a full disk" |
| `crowded_7115` | An upload to a node with a full disk got 500, though a retry works | The same |
| `crowded_7104`, `7113`, `7116`, `7122` | One machine's link damaged a plain HTTP request to S3, and the refusal failed the job | "Try S3 requests again that were damaged on their way" |
| `one_disk_full_unchanged_*` | One full disk failed a later night | "Turn to a base's other holder after a failure" |
| `one_disk_full_export`, `one_without_s3_*` | One machine with a full disk, or with no way to S3, failed an export to S3 | "Let an export outlast one faulty machine" |
| `one_without_s3_leader` | If that machine led, every job on S3 input failed | "List shared input on another machine if the first fails" |
| `one_disk_full_*_1000` | While one disk stays full, a night of a 4 MB table that adds keys takes 13 s | **Open.** It breaks no promise |

### Runs

Each was made once, on 32 cores under a load of 5 to 290 from other work.

| Product, by its last commit | Runs | Passed |
|---|---|---|
| "Count a night's sample once, and not for every range" | Seeds 7000-7059 | 59: not 7008 |
| The same | Four of the new cases, then all 36 | 4, then 34: not `crowded_7115` and `7122` |
| "Count lost tails as repeated..." | Eight `crowded_*` | 8 |
| "Let a strained holder keep its updates" (7084f77) | All 252 older directed cases | 252 |
| The same | `crowded_*` and `rack_lost_*` | 32 of 36, four for the request to S3 |
| The same | Seeds 7400-7519, and 7600-7611 on 39 nodes with 16 MiB jobs | 120 and 12 |
| The same | `one_disk_full_*` and `one_without_s3_*` | 10 of 15 |
| The same | Trials that were not kept: later nights under five other lasting faults, and first forms of `one_without_s3_*` | 15 of 15, and 0 of 4 |
| With the fix for later nights (401d18c) | 42 directed cases and seeds 7520-7531 | 53: not `one_disk_full_export`, whose fix came next |
| With the three for S3 (07b54a9) | 57 directed cases, all `crowded_*` among them, and seeds 7532-7555 | 81 |
| "Ride out nodes that answer late among a thousand busy ones" (27041ba) | 98 directed cases and seeds 7700-7739 | 138 |

A first form of `one_disk_full_*`, with one size of table, passed all 20 of its runs of nights. It missed the bug, which needs few ranges on the full node.
The run on 07b54a9 had 3,223 jobs, 7,135 reads, 95 uploads that broke off, 471 finished exports and 73 edits through a mapping.

By hand, on the first of those commits: the binary of 0.3.0 stored all ten kinds of keys as mirrored and spread tables and as datasets. The new one read them, built nights on them
and lost a node, and then loaded a dataset 36 times: all 137 reads equalled GNU sort. A leader with 64 MiB took 1,216 tables, peaked at 35 MiB, refused the next clearly, and served after two kills.

### Changed tests

| Test | As strict? |
|---|---|
| `test_recovery.py`, without gathering | **No.** It dropped, needlessly, that whole keys sent as heads count as sorting. That is back, and passes |
| `gathered_*`, now `only_copy_away_*`, and the simulated case | Yes, for what is left of the mechanism. The pause is up to 5 s shorter |
| `test_old_versions_give_their_disk_back`, 40 s for 30 | Looser, and rightly: files are promised to stay for those 30 s. It had not failed |
| `test_load_cuts...`, changed after it failed | Yes. The old limit allowed a small chunk no break at all. The new one is twice as tight over all chunks |
| `test_receivers_report...` and `test_every_byte...`, likewise | Yes, with the same assertions. The cause of the first one's failure was inferred, not seen in its logs |
| `tail_test.cpp`, whose first limits failed | The limits of one and two ranges are fair. With races off, two of its three tests fail, at 6.1 and 18.1 against 2 |
| The simulation under the real leader, and its shards | Yes, or stricter: no job may fail unpaid. A seed draws other faults than before |
| `memory_test.cpp`, 1,500 ranges for 2,000 | A new test whose floor followed the product's cap. Its limits on memory stand |
| Forced collisions in `range_update_test.cpp` | The same 16 bits, which now force one further round where they forced two |
| `node_health_test.cpp`, `relays_test.cpp` | They follow changed rules. A mended link may take 1 s to be used again |
| Waits in place of sleeps, `freeze_when`, `slice_server_test.cpp`, `tight_copy_test.cpp`, the network's tests | Yes, or stricter |

Still unchecked: S3 over HTTPS under faults, damage to what plain HTTP downloads from S3, and XFS. "Resume attempts that an origin has refused by an old audit" is tested only
on simulated nodes. The new cases were written by the checker, and nobody else has reviewed them.

## A thousand seeds on 0.4.0

Seeds 1 to 1,000 ran once at f0ac26a, each with all its nodes on one one-core machine. **996 passed.** None lost a key, gave a wrong one or passed the byte bound.
The four failures are not fixed, and were not run again.

| Seeds | Finding | What is known |
|---|---|---|
| 420, 777 | The report names a node under `crashed` that was never killed | Connections were being reset, so the leader had not heard from it at the verdict. In 777 the resets were on the leader's own machine, and it had lost the node only 1.3 s before. The leader could ask another node before it names one |
| 183, 960 | A node with 64 MiB peaked at 67.0 and 65.7 MiB | Both clusters had three nodes, and the node had been elected leader. In 183 several jobs overlapped. The cause is not known |

## The check of 0.5.0

By a checker that wrote none of the product.

### Promises that had no check, or a weak one

| Promise | What was missing | Now |
|---|---|---|
| Takedowns | The model had none. Nothing checked later jobs, exports, old versions, `rollback` or `rm` under faults | They are steps in the order that must explain every read. `tended_*` add and lift them under a seed's faults |
| Request ids | Only that an id commits once | The same request must get its first job, and another must be refused |
| Pauses and cuts fail no job | Two of three seeds let any job fail | In a seed that ends no process, a failure needs a reason of the job's own, or resets that the bound cannot pay for |
| The same, for late nodes | Clogged links, starved nodes and rolling pauses met only one job at a time | Even `tended_*` draw them |
| The same, for six seconds | Only a pair was cut, and calls went round it | `six_second_*` also cut off and pause a whole machine |
| The byte bound | Not held against jobs that failed or were cancelled | It is, except for a `merge`, whose base is then unknown |
| No sound file is set aside | One flipped bit excused every file of its machine | In seeds, it excuses only its own file |

The new user is in cases of its own, so that seeds 1 to 1,000 keep the users and faults that they had on 0.4.0.

Three of the planted bugs no longer fitted the source, and a test now notices that. They and three new ones are caught; the other ten were not planted again.
One new one, which reuses files after a `lift`, at first went unnoticed, so `tended_calm` now rebuilds right after a lift.

### Runs

Each was made once, on 32 cores under a load of 50 to 250 from other work, and 1,150 at its peak. **Of seeds 1 to 1,000, 992 passed.** None lost a key, gave a wrong or stale answer, or passed
the byte bound or `--memory`. They ran 26,371 jobs, of which 19,379 committed and 5,030 had a base, and 53,080 reads. They held a commit back for a fault 1,756 times.

| Product | Seeds | Passed | Directed cases | Passed |
|---|---|---|---|---|
| 139d0f8, before the checks above | 1-170 | 170 | | |
| f62b040 | 171-287 | 116 | 32 `tended_*` | 31 |
| cfa0578 | 288-528 | 240 | 161 of the other 343 | 161 |
| 3cd04a1 and 4a2b564 | 529-749 | 221 | 138 more | 138 |
| 0f5f054 | 750-858 | 103 | The last 44 | 44 |
| 63e6ff1 | 859-1000 | 142 | 43 again, nearly all of later nights | 43 |
| 374ccda | 1001-1050 | 50 | | |

| Failure | At fault | Outcome |
|---|---|---|
| Seed 350: replication was 40 KB too high, under a garbled link | The product. A frame whose first record was damaged was charged to the frame before it, often another job's. Once the sender had restarted, the report took the receiver's count. In 120 small jobs under that fault, reports differed by 66 KB between sent and received, either way | "Charge a broken frame to no job until its header is known". The same run showed a chunk that was sent twice and not counted as repeated, which is fixed too |
| Seeds 813, 814, 819, 820, 823 and 825: no leader answered within a client's patience | The test machine ran out of memory, and six separate clusters failed in the same minute. In each, neither nodes nor clients recorded anything for 14 to 43 s at a stretch | Counted as failed, and not run again. In 814 the error advised a `cluster recover` that had been done: "Stop advising to recover once a leader has served" |
| Seed 256 and `tended_7320`: a `merge` failed for want of its table | The new rule on pauses and cuts. In the second, the merge was queued behind the first `submit`, which was cancelled | Excused only if no earlier commit can have left the table in place. Both records pass that rule |
| A first form of `tended_calm` | The case: it left a takedown in force that its next operator did not know of | It lifts that one |

### Changed tests

| Test | As strict? |
|---|---|
| `file_history_test.cpp`, for `digest_cache_test.cpp` | **No.** It asked the product where digests must be remembered. It asks the file system again, and passes |
| `fingerprints_test.cpp` | **No.** It had dropped keys of 15, 16, 17 and 100 bytes. They are back, and pass |
| A silent node is noticed in 5 s, in `timing_test.cpp` and `test_large_cluster.py` | No, since that promise was withdrawn. Its successors compared the product with its own formula, or at one size, so a test now holds the documented times |
| `silent_peer_test.cpp` for `path_probe_test.cpp`, and `relays_test.cpp` | They follow a changed rule, which they hold strictly. No unit test now shows that a call ends when no relay gets through either, which TCP does after 30 s |
| Summonses, watchers, announcements of losses, staggered ranges and early recovery files | Gone with their mechanisms. `liveness_test.cpp` asks more of what replaced them |
| `window_size_test.cpp`, `effort_test.cpp`, `node_health_test.cpp`, `update_plan_test.cpp` | They follow new rules for speed, and guard no promise |
| `test_requests.py` for a test in `test_versions.py`; hosts with a byte order mark; pages of CDX; the unit for etcd | They follow changes of the interface, and ask at least as much of it |
| Forced collisions, `store_test.cpp`, `file_digest_test.cpp`, `phrases_test.cpp`, `tight_copy_test.cpp`, `test_edited_input.py`, `test_cluster_recovery.py` | Yes, or stricter |

Still unchecked: the seeds ran only on 3 to 8 nodes, with inputs of at most 8 MiB. Nobody else has reviewed the new checks.

## The check of 0.5.0 after its last fixes

By another checker that wrote none of the product. **It found one fault of the product, which 8f17a2f has fixed.**

### Runs

All were on a build of 9b7cec8, once each, on 24 virtual machines of 8 cores and 32 GiB. Each machine ran ten seeds at a time, or up to six directed cases, and had over 20 GB
available at every reading. No run lost a key, gave a wrong or stale answer, or passed the byte bound or `--memory`.

| Runs | Passed |
|---|---|
| Seeds 1 to 1,000 | 999 |
| All 375 directed cases | 374 |
| Seeds 1051 to 1062, as a rehearsal | 12 |
| Seeds 3101 to 3108, with `--nodes 64 --machines 16 --job-kib 32768 --shapes cdx page lopsided` | 8 |

Seeds 1 to 1,000 ran 29,007 jobs, of which 21,411 committed and 6,075 had a base, and 56,415 reads. They held a commit back for a fault 1,777 times.

An earlier run on the same source was interrupted. It failed seed 183, and the rest of its results were lost. That seed passed here, but a seed does not fix its timing.

| Failure | At fault | Outcome |
|---|---|---|
| `six_second_cut_off_grown`: a machine was cut off for 6 s, and the job failed with `--patience 40s`, since "the bound on sorting bytes cannot pay" | **The product.** A cut that ends within `--patience` must cost only time | Fixed by "Leave a later night's ranges able to fund themselves". The case was not changed |
| Seed 183 of the interrupted run: a client was killed while it uploaded its `--remove` list, and its retry with the same `--request-id` got a new job | The checker. An id is [taken only after the upload](../docs/commands.md#retries) | The rule was replaced, as below |
| Seed 192: the same, with `--remove-prefix` | The checker. The first form of the new rule knew only of files and `--remove`, but prefixes are uploaded too | Counted as failed, and not run again. Its record passes the final rule, which excuses all that the first form did |

**The cut.** It began 1.2 s into a later night, when one range had been updated, by heads. No process ended, and the leader stayed. From 0.4 to 1.6 s *after* the cut had healed, the node that
had been cut off declared four of its five links dead, and the leader declared its link to that node dead. No further range finished, and the job gave up 44 s after the healing.
This checker blamed calls that were given up on those links, which was wrong. [Updates had starved](starved-updates.md) after a low estimate of the new keys, and that needs no cut.

**The rule on request ids.** A second job for an id is excused only if the first one's client was killed and had something to upload, and that job was seen only as loading and then as failed
because "the client went away while it was loading". No other request may have been given that job. The id then belongs to the second job. Eleven forged near misses are caught.
The lead, who did not write the rule, has reviewed it and found it as strict.

The excuse for a `merge` that lacks its table is narrower too: a detached job that committed now counts as having made the table.

### Changed tests

These were read, and not run, by this checker.

| Commit | Test | As strict? |
|---|---|---|
| 31aad5e, ce2bd0f, 6cbc82d | `liveness_test.cpp`, `strain_test.cpp` | Yes. They only add tests and one expectation |
| 55f6b4b | `node_health_test.cpp`, for `holdups_test.cpp` | Yes. It keeps both speeds and their verdicts, gives the slow one 1 s in place of 6 s to learn the others' speed, and also asks who is named |
| e8eda88 | `tight_copy_test.cpp` | Yes. The model may now come from a cache, by its checksum, and not from the file. But the test also calls `check()`, which holds the file's bytes to that checksum |
| 9cc4d70 | None | It changes how updates share memory from 48 nodes up, and adds no test. The usual seeds are too small for that, so eight were run on 64 nodes. Their logs were not searched for that path |

## The check of 0.5.0 after the fix for starved updates

By a third checker that wrote none of the product. **The starved updates did not come back.** One directed case failed. Looking into it showed a fault of the product in uploads, which
is older than the fix and is open at 13aa2af.

### Runs

All were on a build of 13aa2af, once each, on 24 virtual machines of 8 cores and 32 GiB. Each machine ran ten seeds or six cases at a time, and had over 20 GB available at every reading.
No run lost a key, gave a wrong or stale answer, or passed the byte bound or `--memory`.

| Runs | Passed |
|---|---|
| Seeds 1 to 1,000 | 1,000 |
| All 378 directed cases | 377: not `night_by_heads_empty_disk` |
| 100 more of `six_second_cut_off_grown` | 100 |
| 120 later nights with no fault | 120 |

The seeds ran 28,301 jobs, of which 20,937 committed and 5,868 had a base, and 55,647 reads. They held a commit back for a fault 1,757 times.

The 120 nights are not kept as cases. Each had keys of its own, 4, 6 or 8 nodes, and links of 4 or 40 Mbit/s. Their bases were 24 MiB of `paired`, `tail` or `twin`, or 8 MiB of `stub`. Each shape had these 30:

| Nights | Change |
|---|---|
| 9 | Rewritten with 5 to 45% more keys |
| 4 | Rewritten with 10 to 45% more, all in the lowest third |
| 3 | Rewritten with 15 to 45% replaced |
| 2 | `tailed` |
| 12 | A `merge` of 10 or 30%, even or in the lowest third, that removes nothing, five keys or 5% |

Of the 220 nights in the last two rows of runs, 188 used their base. The estimate of new keys was not forced, and the old build was not run on them, so they do not show how often it would have failed.

### The failure

In `night_by_heads_empty_disk`, a night committed the right keys but did not use its base. It counts as failed. To find the cause, the case ran 48 more times on each of two builds, eight at a time on a machine:

| Build | Passed | Did not use its base | `submit --detach` had not returned after 240 s |
|---|---|---|---|
| 9b7cec8, before the fix | 43 | 1 | 4 |
| 13aa2af | 40 | 3 | 5 |

The case holds one node's writes, to strike that node in mid-night. But its first two nights have a `--remove` list, and the hold stalls their `submit` instead, for 60 s or more.
In the 87 runs that did not hang, the fault came before any range of those two nights had finished. Only the third night was struck in mid-exchange, in 85.

| Finding | At fault | What is known |
|---|---|---|
| The base was not used | The case, which strikes too early | The night compared keys in place of files, and 23% were new, which outweighs the bound. It then starts [from scratch](../docs/later-nights.md#from-scratch), and said so. By the source, it compares keys if a node dies while it reads its files' digests. The manual's list of reasons lacks that one |
| An upload waited for over 240 s | **The product.** One node of four answered while its disk hung, and the other three were sound | The first night's `submit` always got round that node in about 60 s. The second night's, 6 s after the node came back empty in the two records that were read, took about 60 s in 55 runs, 120 s in 4 and 180 s in 28. The harness ended the other 9 |

The likely cause of the wait, from the source and the logs and not from a trial: a chunk's second copy shares a node's `copies_` workers with the copying of stored files. In the hung run whose logs were read, two sound nodes had moves
open to the hung one until it was killed, and all nine logged two failed moves. A copy between sound nodes would queue behind those, and cost 60 s a try. The client gives up after six.

### Review of the fix

The checker found no way for the fix to break the bound or to loop.

| Question | Answer |
|---|---|
| Is the lower of prices and counts safe? | Yes, if prices are an upper limit, which the bound already needed: an audit for a shortage comes only after they are spent. Counts still stand after a new leader, a lost attempt, a node's return, or when an unknown attempt is found |
| What is lost? | Such an audit no longer charges [small costs that nobody reserved](byte-bound-proof.md#what-this-assumes), such as the second hop of a command that could not be paid. They rest on the nodes' 28 KiB alone |
| Can the recount loop? | No. One that meets no attempt clears the doubt, so another needs a new attempt. It is paid like any audit, and at most 16 go unpaid |
| Do `can_stake`, the wait in doubt and the merge's plan risk the bound? | No. They only refuse or reorder spending, and every allowance is still reserved |

Nine changes were planted, one at a time, and run against `job_test` and `simulation_test`. The three new unit tests are real, and caught four. The fault harness was not run on them.

| Planted | Caught |
|---|---|
| Updates leave no funds; an audit never keeps the lower; it does so with stale prices; nothing waits while in doubt | Yes, each by a new unit test |
| An audit keeps the lower although it found an unknown or unheard attempt; the auditor never calls prices stale | **No.** These two guard the bound |
| The auditor always calls prices stale; it never recounts; a recount never clears the doubt | **No.** These three guard progress |

The merge's two changes have no unit test. `night_lopsided_merge_*` [passes with either alone](starved-updates.md#the-same-fault-in-a-merge), so it would not notice the loss of one.

## The first check of sifted nights

By a checker that wrote none of the product. No run lost a key, gave a wrong or stale answer, or passed the byte bound or `--memory`. **21 directed cases failed.**

### Runs

All were on a build of 3fa432d, once each, on 24 virtual machines of 8 cores. Each machine ran ten seeds or six cases at a time.

| Runs | Passed | Jobs | On a base | Reported as sifted |
|---|---|---|---|---|
| Seeds 1 to 1,000 | 1,000 | 26,932 | 5,235 | 51 |
| 542 directed cases, of which 149 are the new `sifted_*` | 521 | 7,736 | 3,009 | 730 |

The three `sifted_removals_*` came later, and passed once on one machine with the same build.

| Failed | Cause |
|---|---|
| 16 `sifted_*` with an old or empty disk, and `sifted_keys_repeat` | In each, some node held no part of the version. `HashKeeper::sweep` takes that for a removed table and deletes the node's hashes, so the next night sorts everything. It costs only time |
| `sifted_flood_leader_pause_machine` and `_power_loss` | The night fell back to sorting, but `hashes_unused` was empty. A new leader has no `needs_all_keys`, and `why_not_sifted` also looks at sources that were not used |
| `deep_queues_wide` | The leader stepped down 7 s after its election, taking its own link to be at fault. The cause was not found |
| `stall_crawling_link` | A load took 20 s, and 15 s are allowed. The cause was not found |

To see how often the last two fail, each machine then ran `deep_queues_wide` on two builds at once, beside `stall_crawling_link` twice in a row:

| Case | Failed on 0.5.0 | Failed on 91f9e8d |
|---|---|---|
| `deep_queues_wide` | 13 of 24 | 24 of 24 |
| `stall_crawling_link` | Not run | 4 of 48, by 1 or 2 s |

### A night that sifts in vain

A 48 MiB table of `url` on four nodes, with 1% dropped and 2% added, was sifted and then sorted again. Its 70 ranges cost 1,214,954 bytes, and `accept_sifted` allowed 1,189,444, having taken
three times the dropped bytes from the base's D. With 0.05% dropped, 32 MiB were sifted, so the larger cases use that.

### Changed tests

These were read, and not run, up to 68943af.

| Test | As strict? |
|---|---|
| `night_by_heads_*` | Yes. They now prove that the fault came in mid-exchange. The early strike lives on in `stall_nights_*`, without resets and without requiring that the base is used |
| `load --local` with a node away, in three tests | Yes. It now waits by design, so they give it `--patience` and expect the same refusal |
| The simulation's `find_mess` and `SurvivalJudge` | Yes. They judge once every node has reported, and by the disk of the life that the leader knows |
| `Frame.ASmallCallIsCheap` | Still exact, but a call without TLS now has the records' overhead |
| `CodecTest.FieldsPackAboutAsWellAsZstd` | The same limit on other text: sorted suffixes, as in a block. Whole unsorted lines are no longer held to it |
| The others | Yes. They follow changed interfaces, or only add |

## The check of 0.6.0

By a checker that wrote none of the product. No run lost a key, gave a wrong or stale answer, or passed the byte bound or `--memory`. **One directed case failed.**
Outside the harness, [898 reads failed on 800 machines](eight-hundred.md#the-reads-that-failed) that had no fault, and the cause is open.

All runs were on a build of 4fcbd96, once each, on 24 virtual machines of 8 cores. Each machine ran ten seeds or six cases at a time.

| Runs | Passed | Jobs | On a base | Reported as sifted |
|---|---|---|---|---|
| Seeds 1 to 1,000 | 1,000 | 27,082 | 5,346 | 54 |
| 546 directed cases | 545 | 7,812 | 3,031 | 823 |

The 21 cases that failed the last check passed. One pass says little of `stall_crawling_link`, which used to fail one time in twelve.

**`sifted_keys_huge` failed, and the product is at fault.** A night that changed one key sorted all of its input. Its table was right, so this costs only time.
The base had five ranges, of which two were empty. The night updated three ranges, and built range 0 anew with nothing in it. `RangeCutter::add` leaves an empty first range on its own if the next one is to be cut.
Such a range is no update, and the scheduler then asks for all keys. This was read from the logs and the code, and not reproduced.

### Changed tests

These were read, from af95e82 to 4fcbd96.

| Test | As strict? |
|---|---|
| `SendWindow.ABurstIsNotTakenForTheLinksSpeed` | Not quite. The ceiling is still 64 KiB, but the window now starts at 16 KiB, so a burst may grow it, and nothing says that it does not shrink. A new test holds the starting size |
| `stall_jobs_go_round_a_hung_disk` | New, and sound. Three jobs must commit while the disk still hangs, each within the usual 120 s. It does not prove that the struck node had begun an attempt |
| The planted `fold-mark-not-escaped` | Yes. It is the same bug in the new code. We did not run it |
| The others | Yes. They only add, or change a message, a comment or a type hint |

### After the fix

On a build of 8eead23, seeds 1 to 1,000 and all 546 directed cases passed, `sifted_keys_huge` among them, once each and on the same number of machines: 35,504 jobs, of which 898 were reported as sifted.
80079ff then changed when a node sifts, and on it only the 152 `sifted_*` cases were run, once each, and passed.
Reading the fix showed no way to a wrong key, past the byte bound or to a commit with one copy, though the scheduler no longer refuses sifted sources under a plan without a base, which leaves that to the sums at the commit.
`SendWindow.ABurstIsNotTakenForTheLinksSpeed` again requires exactly 64 KiB.

## The check of 0.8.0

It has [an entry of its own](checking-the-release.md).

## After the fixes of 0.8.0's bugs

All 768 directed cases ran once on a build of 7714a3c1, ten at a time, on 32 cores with a load of about 90. 762 passed.

- `rack_lost_7304` seemed to show wrong counts in a merge's `changed`. That guess was wrong: the model had put two merges whose clients were killed in the wrong order. It now places them by their status.
- Five `clerks_*` cases failed because their model still let a `submit` replace restored lines that had been appended. The model now demands the guard. Those five and eleven others then passed.

### Beside a steady appender

The older cases were written for a quiet cluster, so `--appender` runs them beside one writer, and reads its table at the end. On the same build, 55 of 71 and then 119 of 140 passed. Eleven of the first 16 failures came from the checker's not knowing the writer's table, which was mended before the second run.

| What failed | Verdict |
|---|---|
| All six `move_*` cases: no copy moved within 120 s | The product's fault: [appends stopped all moves](bugs/no-rebalance-under-appends.md), even those of other tables |
| Cases that wait until no file is left, or compare all files | They assume that there is no other table |
| `backup_46*` | They replace the cluster in mid-run, and the writer's table with it |
| `night_holder_down_dataset_on_four` | It destroys two of four machines within 1.3 s, and the writer's table could not be read afterwards |

No other confirmed append was lost, doubled or partial.
