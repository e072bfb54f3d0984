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
| `update_plan_test.cpp`, the known issue of tiny merges | The expected failure is gone | As strict: `layers/tiny_merges_never_split` demands the split of the real program |
| `versions_test.cpp`, `test_etcd_answers.py`, `backups/one_hosts_expired_keys_fail_restore` | A message, a link and a type annotation | As strict |
| `test_appends.py`, an append commits while a submit waits | Another upload holds both, since an uploading append holds nobody | Forced; the same refusal |
| `test_cluster_recovery.py`, a retired node | Passes `--retire` | Forced |
| `test_table_backups.py`, rotted copies; `layers/move_trades_sound_copy_for_rotten` | `verify` names the version that it read before | As strict |
| `test_takedown_urls.py` | `/a/*` hides the folder's own page too | Forced |
| `test_takedowns.py`, the number of pages | 10 pages, not 7, since takedowns shift none | Forced; hidden and absent URLs still look alike |
| `test_views.py` | A view's takedown reaches its tables; rights go by its tables; `merge` says "is a view" | Forced. The request that got a null `hidden_keys` is now refused |
| `faults/clerks.py`, `faults/ledger.py` | Numbers go on after `rm`; a view's takedown hides its tables' keys, which a submit keeps; `diff` hides applied takedowns | Forced; the model is still exact |
| `faults/crawled.py` | Accepts both refusals of a repeat | Forced; a wipe must still explain each |
| `connectors/mount_hangs_in_list_of_paths` | Counts `statx` as asking for a status | As strict |
| `operator/full_disks_across_etcd_logs` | The set-up is bounded by its progress | As strict |
| `operator/revoked_copy_success` | The control copies the folder, since the old token may not fetch new secrets | Forced; the same trigger |
| The cases' `conftest.py`, `runner.py`, `test_cases.py` and README | Cases are admitted by cores; one gets etcd 3.4.16; a skip fails in CI | As strict, and stricter on skips |
| `docs/promises.md` | A machine may be frozen with its clock | A stronger promise |

The first three looser tests were then restored as proposed. `faults/audited.py` has not been.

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
| `faults/checker.py`, `faults/patrons.py`, a read that a takedown overtakes | Such a read may fail, which is forced. But any overlapping `takedown add` excuses it, even one of another table or of keys that the read does not want | **Looser.** To restore it, demand that the takedown applies to the table or view that is read, and hides a key within the read's bounds that it had not yet printed. `checker.py` has since come to demand the same table; the rest is still open |
| `config_simulation_test.cpp` | A step now waits for its rival. But a rival that is drawn while another runs is dropped, where it used to take its turn | **Looser,** slightly. To restore it, keep `rival_mutex_`, count the rivals that are due under `mutex_`, and wait until none is |
| `versions_test.cpp` | `--keep 2` may hold 5 versions, not 4 | Forced: two jobs' versions, their last appends, and an earlier row that was current last but one. A new test demands that row, and bounds all |
| `append_log_test.cpp` | Ids are kept for twice their time, or 20 s more in a full log | Forced. Both ends are checked as closely as before, and the bound on memory stands |
| `read_lease_test.cpp` | Opened versions are keyed by reader too; the expected failure for a restarted keeper is gone | As strict: `reads/late_leader_clears_opened_version` demands it of the real program, unmarked |
| `test_upgrade.py` | 0.7.0's files are read again, like those of older releases | Forced by the new rules of reading. The night after must still reuse all three |
| `faults/clerks.py`, `faults/ledger.py` | Restored appends stay guarded against `submit` and `restore` | Forced, and exact both ways. That guard is not modelled for `rollback` |
| `faults/checker.py`, `faults/steps.py` | Counts that are called exact must be; a killed client's job must have the version that its status gave | Stricter |
| `connectors/s3_object_moved_during_listing_is_lost` | 1,000 skipped objects, since a short listing is no longer walked | Forced; it still asserts that its trigger fired |
| `connectors/object_dodges_every_listing` | A parameter for its marked sibling | As strict. Its object now moves only if short listings are walked again |
| `operator/resumed_export_keeps_lost_takedown` | The restore also deletes the hosts' copies of takedowns | Forced: the takedown would no longer be lost. The same demands |
| `storage/queued_upload_not_repaired` | The slow file has old times, so it is still read once | As strict |
| `new_file_fails_waiting_local_job`, `firewall_is_no_crash`, `mirror_without_room_never_ends`, `report_counts_bytes_stuck_at_cut`, `no_rebalance_under_appends` | A parameter for a sibling | As strict; the defaults are unchanged |
| `later_machine_snapshot_undoes_rollback`, `late_leader_clears_opened_version`, `reads/_frozen.py`, `s3_stand_in.py`, `store_failing_calls_test.cpp`, `faults/appended.py`, `faults/leased.py`, `faults/trial.py` | Helpers take more options, and serve new tests. The checker skips only the table `steady`, whose writer checks it | As strict |
