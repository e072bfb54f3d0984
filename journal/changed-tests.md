# Tests that the fixes since 0.8.0 changed

A test that is wrong may be replaced only by one as strict. A model that did not write the changes judged them by reading; it built and ran nothing.
It compared 5bdff834 (0.8.0) with 35fafc29, and the newer cases with the form in which they first showed their bugs. Tests that only gained lines are left out, as are the tables of measured seconds and cores.

*Forced* means another demand, which a right fix forces.

| Test | Change | Verdict |
|---|---|---|
| `test_table_backups.py`, damage that the store does not show | The default must find the damage on the first night, which is stricter. But the bound on reads now counts distinct pieces a night, not requests, so repeated reads pass. And since damage makes `--quick` read everything, only the damaged piece is shown to get its turn | **Looser.** To restore it, bound the sum of requests again, and demand that 30 quick nights without damage read every piece, in fewer than `2 * len(pieces)` requests |
| `append_log_test.cpp`, a full log | Ids now expire under a successor. The exact moment of expiry under the leader that stored them is no longer checked | **Looser,** slightly. To restore it, run the test both ways, with the four old assertions on `log` at `kKeptMs` |
| `test_cluster_file.py`, a node drained while down | Such a drain no longer retires, which is forced. The refusal moved to the next test, where `merge` and `load` meet it only while the node is down | **Looser,** slightly. To restore it, try all three verbs before `kill("n3")` too |
| `faults/audited.py` | A later report gets no second try | Stricter than in 0.8.0, but **looser** than before 08ee0212: every scenario may make up a shortfall from a later report's `mirror`. To restore it, allow that only in `audit_repair_goes_on`, and elsewhere hold the first report to the count taken once the links are quiet |
| `fuzz/round_trip.cpp` | A stored block may have 4 MiB, not 1.5 MiB | Forced: the bound is the readers' limit, which rose so that 0.8.0's oversized blocks open. The writer now checks it too |
| `index_test.cpp`, `reading_test.cpp`, `rebalancer_test.cpp` | New signatures and set-up; `verify` names the only version; fake nodes answer checks | As strict |
| `span_plan_test.cpp` | Spans tile by construction; a kept chain must keep its bounds | As strict |
| `awkward_input_test.cpp`, `test_removal_lists.py` | More inputs must be refused | Stricter |
| `list_check_test.cpp`, a bare mount point | The folder has another inode or device, as a real one does | Forced. The old set-up is a test of its own |
| `update_plan_test.cpp`, a tiny merge | A range far above the mean must split; evenly large ones still must not | Forced |
| `update_plan_test.cpp`, the known issue of tiny merges | The expected failure is gone | As strict: `nights/tiny_merges_never_split` demands the split of the real program |
| `versions_test.cpp`, `test_etcd_answers.py`, `backups/one_hosts_expired_keys_fail_restore` | A message, a link and a type annotation | As strict |
| `test_appends.py`, an append commits while a submit waits | Another upload holds both, since an uploading append holds nobody | Forced; the same refusal |
| `test_cluster_recovery.py`, a retired node | Passes `--retire` | Forced |
| `test_table_backups.py`, rotted copies; `copies/move_trades_sound_copy_for_rotten` | `verify` names the version that it read before | As strict |
| `test_takedown_urls.py` | `/a/*` hides the folder's own page too | Forced |
| `test_takedowns.py`, the number of pages | 10 pages, not 7, since takedowns shift none | Forced; hidden and absent URLs still look alike |
| `test_views.py` | A view's takedown reaches its tables; rights go by its tables; `merge` says "is a view" | Forced. The request that got a null `hidden_keys` is now refused |
| `faults/clerks.py`, `faults/ledger.py` | Numbers go on after `rm`; a view's takedown hides its tables' keys, which a submit keeps; `diff` hides applied takedowns | Forced; the model is still exact |
| `faults/crawled.py` | Accepts both refusals of a repeat | Forced; a wipe must still explain each |
| `input/mount_hangs_in_list_of_paths` | Counts `statx` as asking for a status | As strict |
| `catalogue/full_disks_across_etcd_logs` | The set-up is bounded by its progress | As strict |
| `tokens/revoked_copy_success` | The control copies the folder, since the old token may not fetch new secrets | Forced; the same trigger |
| The cases' `conftest.py`, `runner.py`, `test_cases.py` and README | Cases are admitted by cores; one gets etcd 3.4.16; a skip fails in CI | As strict, and stricter on skips |
| `docs/promises.md` | A machine may be frozen with its clock | A stronger promise |

The first three looser tests were then restored as proposed. `faults/audited.py` followed in bc4de0ec.

On a busy machine, the set-ups of `upgrade_in_mid_sort_loses_a_file` and `leader_restart_accepts_crlf_list` each once missed the moment for their trigger, and so gave no verdict.
They now begin again in that event only. Their triggers and verdicts are unchanged.

## Set-ups that rest on chance

Three full runs in a row each failed in a case's set-up or trigger, because of who led, where a copy lay or when a signal came. Such a set-up now says so with `need_luck`, and is made anew.
A model that had not written the change read it. It found five uses that could have hidden a real failure that comes only now and then. Three now first demand that the command did not fail, and two are plain assertions again.

Two triggers became narrower. `undone_drain_never_ends` pauses the waiting command during the undo, since a drain that ends before the undo is right; it still fails on 0.8.0.
`blackout_and_new_file_fail_job` cuts the power once an input is open, so it no longer tries a cut during the listing. `blackout_in_listing_and_new_file` does that. The input is not fixed by then, so it accepts the table with or without the new file.

## From 6edf3668 to 8ec49619

Another model that did not write these changes judged them by reading; it built and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `faults/checker.py`, `faults/patrons.py`, a read that a takedown overtakes | Such a read may fail, which is forced. But any overlapping `takedown add` excuses it, even one of another table or of keys that the read does not want | **Looser.** To restore it, demand that the takedown applies to the table or view that is read, and hides a key within the read's bounds that it had not yet printed. Both have since been restored, as the next section says |
| `config_simulation_test.cpp` | A step now waits for its rival. But a rival that is drawn while another runs is dropped, where it used to take its turn | **Looser,** slightly. To restore it, keep `rival_mutex_`, count the rivals that are due under `mutex_`, and wait until none is. That has since been done |
| `versions_test.cpp` | `--keep 2` may hold 5 versions, not 4 | Forced: two jobs' versions, their last appends, and an earlier row that was current last but one. A new test demands that row, and bounds all |
| `append_log_test.cpp` | Ids are kept for twice their time, or 20 s more in a full log | Forced. Both ends are checked as closely as before, and the bound on memory stands |
| `read_lease_test.cpp` | Opened versions are keyed by reader too; the expected failure for a restarted keeper is gone | As strict: `reads/late_leader_clears_opened_version` demands it of the real program, unmarked |
| `test_upgrade.py` | 0.7.0's files are read again, like those of older releases | Forced by the new rules of reading. The night after must still reuse all three |
| `faults/clerks.py`, `faults/ledger.py` | Restored appends stay guarded against `submit` and `restore` | Forced, and exact both ways. That guard is not modelled for `rollback` |
| `faults/checker.py`, `faults/steps.py` | Counts that are called exact must be; a killed client's job must have the version that its status gave | Stricter |
| `s3/s3_object_moved_during_listing_is_lost` | 1,000 skipped objects, and later 2,000, since a short listing is no longer walked | Forced; it still asserts that its trigger fired |
| `s3/object_dodges_every_listing` | A parameter for its marked sibling | As strict. Its object now moves only if short listings are walked again; the sibling is in the next section |
| `takedowns/resumed_export_keeps_lost_takedown` | The restore also deletes the hosts' copies of takedowns | Forced: the takedown would no longer be lost. The same demands |
| `copies/queued_upload_not_repaired` | The slow file has old times, so it is still read once | As strict |
| `new_file_fails_waiting_local_job`, `firewall_is_no_crash`, `mirror_without_room_never_ends`, `report_counts_bytes_stuck_at_cut`, `no_rebalance_under_appends` | A parameter for a sibling | As strict; the defaults are unchanged |
| `later_machine_snapshot_undoes_rollback`, `late_leader_clears_opened_version`, `reads/_frozen.py`, `s3_stand_in.py`, `store_failing_calls_test.cpp`, `faults/appended.py`, `faults/leased.py`, `faults/trial.py` | Helpers take more options, and serve new tests. The checker skips only the table `steady`, whose writer checks it | As strict |

## From 8ec49619 to 28920eb7

Another model that did not write these changes judged them by reading, with some earlier ones that had no verdict; it built and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `freed_disks_still_called_full` | It is marked, with `can miss`, for another bug: slowed links cost etcd its quorum. Now any failure of the drain is expected, also the stale "No space left" that the case was written for | **Looser.** To restore it, delete its mark, and give that to a sibling with the same steps that shows only the lost quorum. The first case may begin anew only if the drain fails for lack of a quorum and names no full disk |
| `s3/object_dodges_every_long_listing` | Its mark is gone and its text is unchanged. But its object moves only during a walk by prefix, which now takes 2,000 skipped objects, and it has 1,000. So the object never moves. By reading, it is still lost with 2,000 | **Looser.** To restore it, pass `pages=2`, as `s3_object_moved_during_listing_is_lost` now does, and mark it as a loss again until it holds. Keep the run with 1,000 as the test of the fix |
| `catalogue/sole_keepers_snapshot_undoes_rollback`, `takedowns/accepted_loss_undoes_takedown`, the set-ups | `cluster recover` had one try of 150 s in the first, and three tries in the second. Now it is repeated after any failure, for 300 s (180 s a try) and 200 s. Triggers and verdicts are unchanged | **Looser,** slightly: a recovery that fails or hangs now and then passes. To restore them, wait until the started nodes answer, and then allow one try of 150 s, and three tries, as before |
| `faults/checker.py`, `faults/client.py`, a read that a takedown overtakes | The takedown must overlap, be of the same table, and hide a key within `--from`, `--to` and `--prefix` that was not yet printed. An export may fail likewise, which is forced. But the key may be of any version that the table ever had, or outside the read's `--part` | Mostly restored, and still **looser,** slightly. To restore it, take the keys only from versions that the read may have opened, and cut them with `Version.part` where the parts are known |
| `config_simulation_test.cpp` | 5005e3ed adds a phase, which is stricter. A rival that is drawn while another runs is still dropped | Still **looser,** slightly. To restore it, keep `rival_mutex_`, count the rivals that are due under `mutex_`, and wait until none is |
| `faults/patrons.py`, `faults/ledger.py`, `faults/clerks.py` | A failed read is excused only by a later takedown of what it read, which hides a key that it had yet to print | Restored |
| `faults/audited.py` | Since bc4de0ec only `audit_repair_goes_on` may make up a shortfall from a later report | Restored, and unchanged since |
| `appends/repair_under_steady_appends`, `appends/correction_during_drain_stops_posts`, the variants `killed` | The first now demands that no post is confirmed during the repair, where it demanded one. The second is gone | Forced: both asked for a commit beside single copies, which breaks a promise and which `append_commits_beside_single_copies` forbids. The default runs are unchanged |
| `compaction_test.cpp`, a removed key | It must leave on the very night that no version has it, and not before, in place of after a week | Forced, and exact both ways. A new test demands that a new base is not rewritten |
| `test_tokens.py`, `tokens/finish_beside_new_token_ends_nothing` | Tokens that were made over HTTP are approved before a rotation | Forced. The first also demands the refusal, and the second has the same race |
| `s3/s3_object_moved_during_listing_is_lost` | 2,000 skipped objects, since a shorter listing is no longer walked | Forced; it still asserts that its trigger fired |
| `simulation/tasks.cpp` | A simulated node adds the bytes that the leader grants, not those that it asked for | Forced by the protocol |
| `appends/no_rebalance_under_appends` | The wait ends early at a share of 0.6, not 0.5; its mark is gone | As strict: the 60 s, the workload and the demand of 0.5 stand, and an early pass needs more |
| `copies/compaction_cuts_check_short` | A foreign file keeps the folder that the set-up mounts | As strict |
| `folder_draft_test.cpp`, `descent_test.cpp` | New signatures; an interrupted clearing is checked too | As strict |
| `jobs/starting_node_called_crashed`, `membership/leader_without_dialling_stops_cluster` | If another node leads, the case is set up anew, five times at most | As strict: no promise settles who leads. Both checks come before the verdict is taken, and the commands before them must still succeed |
| `input/switched_link_commits_two_nights`, `input/renamed_folder_mixes_copies`, `given_up_disks_outvote_commit`, `sole_keepers_snapshot_undoes_rollback`, `frozen_vm_serves_rotated_token` | A parameter for a sibling | As strict; the defaults are unchanged, and the last two have lost their marks |
| `appends/_slow_sorts.py`, `rig/s3.py`, `jobs/rm_or_rollback_acts_twice` | Helpers take an option, or return a result | As strict |
| `tokens/new_disks_end_tokens_made_over_http` | None since it was added | As strict |
| The mark `given-up-disks-and-machine-snapshot` | Its text is narrower, since older snapshots are fixed | As strict; a new case without a mark demands that fix |

It also read the three new marks that say that no fix is possible.

| Mark | Claim | Verdict |
|---|---|---|
| `proxied-post-undoes-delete` | Behind a proxy that hides the hang-up, the node gets the same bytes as from a client that waits | **Not shown** for its case. Equal bytes prove it only if the two histories demand different results. Here the post reached the paused node's kernel before the retry and the delete were sent, and the kernel tells the age of its last byte. To answer 503 to a request that has lain unread, or to order it before that delete, is right in both. The proof holds only if the proxy or the network delays the request itself. Rank this case as a broken promise, and give the claim a case with such a delay |
| `object-dodges-every-page` | An object that leaves each request's reach gives the same answers as none | **Too wide.** It holds where no request can cover both places, in a bucket without versions. But the journal says "in different requests", and after 2,000 skipped objects it is the program's own walk that parts two neighbours which one page would show. The case is no instance either: the delimiter `others/` folds its 1,000 objects into one entry, so one request covers both places. On a network mount the answers are the same as with hidden arrivals, not as "without it", since the folders' times change. Mark the walk as a loss, and narrow the claim |
| `sole-keepers-snapshot-serves-alone` | While the others are silent, a sole keeper's snapshot looks like its return from a power cut, after which it must serve | Sound: all that runs has the same bytes in both histories, which demand opposite things |

### What was then restored

A third model restored all five looser tests, and ran each at least four times on a busy machine. No other model has read these changes.

- `freed_disks_still_called_full` has no mark, and begins anew only for a lost quorum with no full disk named. `slowed_links_cost_etcd_its_quorum` has the mark. No quorum was lost in these runs, so neither branch for it has run.
- `object_dodges_every_long_listing` has 2,000 skipped objects and asserts that its object moved. It lost the object each time, and is marked as a loss. `object_dodges_listing_of_two_pages` keeps the run with 1,000.
- The two set-ups wait until their nodes answer, and then allow one recovery of 150 s, and three. One of those three must now succeed.
- `faults/checker.py` places an overtaken read in the table's history, so the hidden key must be in the version that it opened, and in its part if the parts are known. `test_faults_checker.py` has forged records for both.
- In `config_simulation_test.cpp`, a rival waits for its turn again.

`proxied-post-undoes-delete` is now a broken promise, and the claim that no fix is possible has the case `held_back_post_undoes_delete`. `object-dodges-every-page` is now a loss. Its narrower claim is argued in [the journal](bugs/object-dodges-every-listing.md), and has no case. None of these bugs was fixed.

## From 28920eb7 to 9d349ab0

Another model that did not write these changes judged them by reading, with those that were prepared for release 0.9.0 (the last three rows); it built and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `nights/kept_versions_hold_removed_key` | Its bug was fixed for one removal, so the marked case now makes two, and waits 50 s for each job's files, not 40 s. The old steps run nowhere: `removed_keys_stay_after_next_merge` removes 100 keys and allows five of the nodes' minutes, not two, and the new unit test covers only the plan | **Looser,** slightly. To restore it, keep the text of 28920eb7 (one removal, 40 s) as a case without a mark, and give the mark to a sibling with two removals |
| `folder_draft_test.cpp`, `repeat_fails_while_notes_are_cleared` | A fix was undone, since it confirmed stale exports. The case is unchanged but now marked. The unit test no longer demands that an interrupted clearing can be resumed | **Looser.** The demand was right, and the bug is declared open, but the marked case tries only S3. To restore it, add a marked case that interrupts the clearing of a folder's notes and demands that the repeat exits 0. Delete both marks with the next fix |
| `freed_disks_still_called_full` | Its mark went to `slowed_links_cost_etcd_its_quorum`, which excuses no other failure. It begins anew only if the drain exits 1 for lack of a quorum and names no full disk | Restored; steps and limits are unchanged |
| `s3/object_dodges_every_long_listing`, `object_dodges_every_listing` | 2,000 skipped objects, and the object must move; it is marked as a loss. A sibling keeps the run with 1,000 | Restored; the defaults are unchanged |
| `catalogue/sole_keepers_snapshot_undoes_rollback`, `takedowns/accepted_loss_undoes_takedown` | Once the nodes answer, one recovery of 150 s, and three tries of which one must succeed | Restored |
| `faults/checker.py` | An overtaken read must fit the table's history, with a hidden key in the version and the known part that it opened | Restored |
| `config_simulation_test.cpp` | Rivals take turns, and a step waits until none is due | Restored |
| `test_honesty.py`, `test_a_job_adds_no_upkeep` | Each follower may once send a clock's answer of 41 bytes, with the same allowance for long numbers as its other calls | Forced: the leader checks its clock before it answers `submit`, as before other requests, and asks more machines if one is late. Any other excess, or a second answer, still fails |
| `tokens/early_change_ends_doubted_tokens` | The old tokens return with `--revive-tokens`, which a plain `sync` must name | Forced by the new flag. The same statuses are demanded in the same time |
| `relays_test.cpp` | The fixture has a meter and byte counts, for a new test | As strict |
| The marks `proxied-post-undoes-delete`, `object-dodges-every-page` | A broken promise and a loss, in place of "no fix" | As strict |
| `input/two_slow_witnesses_lend_time` | After one failure under load, it is set up anew, five times at most, if the job stands at three fifths of its sort after 75 s | **Looser.** A job that stays in its listing still fails. But the excuse is drawn from the failure itself, and the limit is never measured: a crawler that got its share through lent time, which is the case's bug, looks the same. To restore it, delete `has_shares` and its `need_luck`. It may begin anew only if the three sound machines' measured answers gave a limit (20 s more than eight times their time) that both crawlers met |
| `test_stored_backups.py` | It also restores 0.9.0's sample, whose version 1 must first be refused for the appended lines, and then takes `--discard-appended` | Stricter; the run for 0.8.0 is unchanged |
| `test_stored_folders.py`, `test_folder_version.py` | 0.9.0's folders, and the formats of folder version 3, are added | Stricter |

The retry in `two_slow_witnesses_lend_time` was then deleted. That case is marked as open instead, beside an unmarked sibling that demands only the end of the listing. No second model has read that.
The earlier steps of `kept_versions_hold_removed_key` are now the unmarked `kept_versions_hold_key_removed_once`. No case for an interrupted clearing in a folder was added.
