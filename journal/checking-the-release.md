# The check of 0.8.0

A model that wrote none of the product listed what the brief and the manual promise, recorded what clients sent and got back while nodes failed, and held the record against each promise.
All runs shared one machine of 32 cores, whose load average was mostly between 80 and 220.

## What earlier checks left open

The [crawlers' seeds](checking-reads-and-appends.md) know only whether each post is there. They cannot say what a table holds after a restore or a deletion, never race an append with a guard that must notice it,
and lose power only once the writers have stopped. No case ran `diff`, a view's pages or a restore's takedowns under random faults.

So in `clerks_*`, three clerks each make every kind of change to two tables and their view, one after another, which makes the contents exact. Readers use every route on every node meanwhile, and each
read must equal a state that it may have met, and no older one than an earlier read saw. Eight rounds of overlapping faults strike 4 to 8 nodes. Then all power fails and the leader's machine is destroyed while the clerks write, and they go on without it.

## The promises

*Seeds* are the plain ones. [The harness's page](../tests/faults/README.md) has the older promises case by case.

| Promise | Checked by |
|---|---|
| A commit is on two machines, and is exactly the input, in order across its parts | Seeds, each ending with no power, no input and one machine destroyed |
| No read is partial, uncommitted or stale; one that fails has printed a correct beginning | Seeds, `leased_*`, `clerks_*` |
| A job has one verdict, outlives its client and leader, and acts once under its id | Seeds, `versions_*` |
| Reports have exact keys, D and bytes; sorting stays within the bound; nodes stay within `--memory` | Every job of the seeds, `audit_*`. The clerks' own jobs are not held to this |
| Reads and jobs on shared input succeed with one machine at fault | Every third seed and clerks' seed, `lasting_*` |
| Copies are repaired, rot is found, racks are kept apart, and no old or empty disk undoes a commit | Seeds, `scrub_*`, `rack_*`, `catalogue_*` |
| A later night equals `--from-scratch`, and merged deltas lose nothing | `night_*`, `sifted_*`, `tiered_*`, `clerks_*` |
| An append is atomic, durable and visible once confirmed | `append_*`, `crawled_*`, `clerks_*` |
| Its id acts once, also by three routes at once, and is refused exactly if its lines were discarded | `clerks_*` |
| No `submit`, `restore` or `rollback` drops appended lines by default, even if the append races a `submit` or `restore` | `clerks_*` |
| Versions count on, each kept one stays the same, and a plain `rollback` takes the one before | Seeds, `clerks_*` |
| A takedown hides its keys on every route and in every version, and outlasts `rm`. A `submit` drops them, and a `merge`, append or restore keeps them for a `lift` | `tended_*`, `clerks_*` |
| A view gives each key as often as the table that has it most, less all their takedowns: by `cat`, `export`, look-ups, pages and resume keys | `view_*`, `clerks_*` |
| Reads go on without the leader or etcd | `leased_reads_outlive_etcd*` |
| A reader keeps its version, even if that is removed | By hand: `cat`, `diff` and a view's download, held for a minute across `rm` and a fault at the leader |
| `diff` and `/changes` give exactly the changes, less what either version hides | `diff_*`, `clerks_*` |
| An `ETag` never stands for two answers | `clerks_*` |
| No node accepts a revoked token, or refuses a valid one | `token_*`, `crawled_*`, `clerks_*` |
| `/outback` stores a repeated line once, and `/delete` removes captures | `clerks_*`. **Broken, and mended** |
| A backup is whole or absent, and a restore gives its keys and adds the newest backup's takedowns | `backup_*`, `clerks_*` |
| What 0.7.0 stored opens whole | By hand: clerks whose first 18 changes were made by 0.7.0 |

## The bug

`POST /outback/COLLECTION/delete` looked for its lines as a reader does. So it passed over those under a takedown, answered that they were deleted, and a `lift` brought them back.
It was suspected from the code, and `clerks_04` met it. 7a8d85f0 mends it, with a test in `tests/test_outback.py` that failed before.

## Runs

Each ran once on each build. Seed 217 and `clerks_27` ran once more after their corrections, and passed.

| Build | Runs | Passed |
|---|---|---|
| e952bcb9 | All directed cases | 715 of 715 |
| e952bcb9 | Seeds 1 to 500 | 499 of 500 |
| 5f820457 | Seeds 501 to 1,000 | 500 of 500 |
| 7a8d85f0 | `clerks_07`, `clerks_20` to `48` | 29 of 30 |
| 7a8d85f0 | Three each of `clerks_*` and `crawled_*` on 20 nodes, which share cached views | 6 of 6 |
| b6375111 | `clerks_*` with `PREFIXSORT_HASTE=10` | 12 of 12 |
| b6375111 | `2001-2010 --nodes 4 --job-kib 90000 --shapes url capture twin` | 10 of 10 |
| 5f820457 | Clerks after 0.7.0; clerks with empty, repeated, binary and 70 KB keys | 9 of 9; 10 of 10 |
| 1e010931 | Held readers; the directed cases nearest to the changes since e952bcb9 | 4 of 4; 223 of 223 |
| 4da3622c | Directed cases, stopped for a newer build | 139 of 139 |

The runs by hand used changed copies of the harness, which are not kept.

Both failures were the tests'. Another model read both corrections, and found them as strict.

- **Seed 217.** A client was killed while its request was on its way. The retry began an upload, gave way to the first job, and named both. The harness took the cancelled upload for the job, and so saw two commits. It now follows the job that is named last.
- **`clerks_27`.** In a `diff` of two tables, the model hid one's keys under a takedown that the other's version had left out. Such a version hides nothing, and `cat` shows those keys anyway.

Before that, drafts of the clerks failed ten times by mistakes of their own, such as an option that does not exist and a refusal that they did not expect.

The clerks caught all three bugs that were planted for them: a stale cached view, a `diff` that shows hidden keys, and a guard that is checked only on arrival. The first seed missed the last one, so it now has nine.

## After the last fixes

Each ran once on each build, but for some seeds on 27346451. None of these builds ran everything; [a later one](#everything-on-one-build) did.

| Build | Runs | Passed |
|---|---|---|
| adc6fed4 | All directed cases, the 48 clerks' among them | **767 of 768** |
| adc6fed4 | Seed 1 | 1 of 1 |
| 79a62c92 | Four clerks' seeds; seeds 1 to 66 | 4 of 4; 66 of 66 |
| 04bf2d77 | Directed cases for input, overlapped sorts, chains of nights, captures and appends, and nine clerks' seeds | 90 of 90 |
| 04bf2d77 | Seeds 1 to 123 | 123 of 123 |
| d16af26e | Directed cases, stopped for a loss | **709 of 710** |
| d16af26e | Seeds 1 to 286, but for ten that were still running | 276 of 276 |
| 27346451 | The 58 directed cases that d16af26e left, and 181 near the last fix or about damage | 239 of 239 |
| 27346451 | Seeds 287 to 1,000 | 714 of 714 |

On d16af26e, 64 cases and 32 seeds ran at once, at a load average of 150 to 490. The stop left 724 seeds and 58 cases without a verdict: all 48 `clerks_*`, six `crawled_*`, three `half_read_origin_shared_*` and `sifted_keys_wide`.

**`diff_rot_data` failed on d16af26e and lost a range, and the product is partly at fault.** The case damages one node's files, runs `verify`, waits until `ls` shows two copies, and then damages the next node's. One range had a base and a delta on both n1 and n2:

| Seconds | Event |
|---|---|
| 0 | Both of n1's files are damaged |
| 0.96 | `verify` finds the delta, which is then replaced. It does not read the base |
| 1.94 | `verify` exits with 1 |
| 2.07 | `ls` shows no range at risk |
| 2.24 | Both of n2's files have been damaged |
| 2.33 | Both nodes find their bases damaged. The leader logs `file_lost` 0.11 s later |

`Store::check` ended at a copy's first damaged layer. So damage below that layer outlasted a `verify` and the repair, and the copy counted as sound until something read it. The fixes up to d16af26e did not touch that code.
Two machines were damaged, which is more than a table must survive at once, and `verify` does say to run it again, as the seeds do and this case does not. But the manual says that it reads every copy, and that damaged files are then rebuilt.
The `diff` ended after 15 s, which is when a reader gives up on a range. The case records neither its status nor its output, so no wrong line was seen, and none is ruled out.

**27346451 fixes the `diff_rot_data` loss.** `Store::check` now checks every layer, with the unit test `OneCheckFindsEveryDamagedLayer`. That test passed, and so did the unchanged case. The case depends on timing, so its one pass shows less than the test does.

No run failed on 27346451. Its 239 cases were 87 `night_*`, 48 `clerks_*`, 48 `crawled_*`, 24 `modelled_*`, nine `tiered_*`, five `diff_*`, five `mirror_*`, three `half_read_origin_shared_*`, three `backup_damaged_*`, two `scrub_*`, two `lost_copies*`,
`sifted_keys_wide`, `sifted_hashes_rot` and `sifted_both_copies_rot`. The other 529 cases and seeds 1 to 286 did not run on it, so ten of those seeds have a verdict on neither of the last two builds.
64 cases and 32 seeds ran at once, and then 80 seeds, at a load average of 140 to 640. Two commands took the seeds from opposite ends and overlapped: 127 seeds passed twice, and 32 more, which had passed in one command, were stopped in the other.

Reading the fix showed no new bug, and two limits that no run aimed at. A delta whose metadata is already unreadable when its node starts names no parent, so the layers below it are checked only by a `verify` after its repair. The manual now says to run `verify` until it passes.
And if a lower layer's check fails for a reason other than damage, that error is reported in place of the damage above it, which is still set aside.

**`leased_cut_off_on_three` failed on adc6fed4, and the product was at fault.** One of three machines was cut off 1.8 s after another had returned, when a write still needed both of the first two. So `rm` waited for a leader, and failed after 30 s.
It lost nothing. 24a0387a shortens that window, which remains a [known issue](../README.md#known-issues). All 15 `leased_*` passed on d16af26e.

The list above was held against the brief and [the promises](../docs/promises.md) again. It leaves these out:

| Promise | Checked on d16af26e by |
|---|---|
| Commits follow the order of submission, and guards hold | Seeds, `versions_*` |
| Input is fixed when a job starts | Seeds, `input_*` |
| Pauses, cuts and slow links within `--patience` cost only time | Every fourth seed, `no_crash_*`, `six_second_*` |
| A node or disk that hangs stalls nothing for good | `stall_*`, which hang no mount |
| Work that meets a full disk goes elsewhere, or fails | `full_disks`, `one_disk_full_*` |
| Skew and sampling swamp no node, and 3 TB sort in two hours | Not by these runs |
| A token that may only read sees no takedown's keys or reason | Not by these runs. `tests/test_takedowns.py` has it without faults |

## Not checked

- More than 26 nodes, real machines, real disks or power cuts. etcd's own writes pass the harness's shim.
- Clocks that jump, drift or freeze, and machines restored with their memory.
- Clerks on three machines, on S3, or with two changes to one table at once, other than an append and its rival.
- How long appends take under faults, and ids that are older than ten minutes.
- The CDX server's filters, HTTP's limits, the rights of tokens, rotation of secrets, input formats and the one-machine sort. They have tests without faults.
- The [known issues](../README.md#known-issues), which these runs do not aim at.

## Everything on one build

Each ran once on ee3a2175, 42 to 72 at a time, in 40 minutes. CI ran beside them, and the load average was 100 to 300.

| Runs | Passed |
|---|---|
| All directed cases | **767 of 768** |
| Seeds 1 to 1,000 | **999 of 1,000** |

No loss or wrong answer was seen.

**`leased_leader_cut_off_on_three` failed, and the product is at fault.** The leader was cut off 3.0 s after the last one's cut had healed. That one showed as up, but had not caught up as a keeper.
So `rollback` and `cat` each exited with 1 after 30 s, and the case ended before its look-ups were judged. This is the [known issue](../README.md#known-issues) of three machines, and it stays open. The case was not run again.

**Seed 863 failed, and the harness was at fault.** One round had a drain and then a blackout. The harness undid the drain while all nodes were dead, which is rightly refused, and then never started them.
So three clients hung, and two reads had no explanation, since the verdicts of two jobs with killed clients were never fetched. The leader's log has both as committed, and with those verdicts the checker explains every read.
The harness now starts the nodes first. The seed then passed once, and so did four in which every round was made a drain and a blackout.

CI met two more mistakes of tests on that build:

| Test | Mistake | Now |
|---|---|---|
| `versions_two_machines_lost_keep_2` | It deleted a scratch folder while the node wrote there | It repeats that until the folder is blocked. All 16 cases that do so then passed |
| `test_copies_move_apart_once_racks_are_named_while_readers_read` | It needs a range with both copies in one rack. Under load there was none in two of five set-ups on b99ac447, and one of five on ee3a2175 | It makes clusters until one has such a range |

### With more memory

Every seed and directed case has `--memory 64M`, so none reaches the larger packets of a node with more. These ran with `NODE_MEMORY_BYTES` set to 1 GiB, and `--nodes 4 --job-kib 16384`.

| Build | Runs | Passed |
|---|---|---|
| ee3a2175 | `six_second_ no_crash_ overlapped_ audit_`, and every fourth seed to 32, with `--shapes url capture` | **83 of 85** |
| ee3a2175 | Every fourth seed to 64 with `--shapes tail`, to meet that failure again | 16 of 16 |
| b99ac447 | The same | 16 of 16 |

**Seeds 28 and 32 failed, and the cause was not found.** In each, a job of 33.6 MB had more replication, besides its `repeated_bytes`, than one copy takes: 39.7 and 34.7 MB. Its keys and its sorting bytes passed their checks.
Both times the leader was paused for 6 s in mid-exchange, and the next one had its input sorted elsewhere and kept all but five ranges. So some ranges that were done again probably did not count as repeated. Whether that is new is not known.

### Looking for more losses like the last

Random walks on b99ac447 held four or five nodes to an exact model, through merges, appends, retries, submits, rollbacks, `--keep`, backups, restores, `diff` and a view. Their scripts are not kept.
Damage struck a tenth to all of a node's files, in any layer, while it ran or was down. Files were altered, cut, deleted, or replaced by others.

| Walk | Passed |
|---|---|
| Damage on one node, more changes, perhaps a drain, `verify` until it passes, and then another node emptied | 99 of 100 |
| The same with only the scrubber in place of that `verify` | 24 of 24 |
| The same with spread tables, damaged runs and flooded ranges | 30 of 30 |
| Damage on two or all nodes and in the backup, mended by `restore`, `submit` or putting files back | 46 of 46 |
| Three writers append against `submit`, `rollback`, `restore` and `--keep`, under restarts, pauses, drains and damage | 10 of 10 |
| Nights that reuse files or hashes, after appends, rollbacks, takedowns and restores | 20 of 20 |

The one failure was the walk's. It verified only a table's current version, so an older one had a damaged copy when its other holder was emptied. The manual said that `verify` reads every copy, and now says of which version.

On ee3a2175, 24 more of the first kind and six of the fifth passed.

Two more things showed by hand:

- Restored lines no longer count as appended, so a plain `submit` replaces them. A second site's nightly restore needs that, and the manual now says it.
- A `rollback` from a version with appended lines to a later one with more was refused without `--discard-appended`, though it would lose none. That is fixed, and a seeded test holds the guard to a model.

The known issue of etcd's last old member now has a test. That of thin links has none that fails every time: `deep_queues_wide` shows it in about one run of 23.
