"""The short set of fault runs. tests/faults/README.md tells how to run many."""

import os
import subprocess
import sys

import pytest
from cluster_fixture import REPOSITORY
from faults.network import isolated
from faults.scenarios import SCENARIOS

# These wait for the scrub's next round, or for a client's patience.
SLOW = ("scrub_finds_rot", "all_disks_full", "job_too_large", "lasting_")
# The starts of names.
CASES_BY_SUBJECT = {
    "input": "input_",
    "versions": "versions_",
    "takedowns": "takedown_blackout takedown_old_disk takedown_leader_kill_node tended_calm",
    "cuts": "six_second_cut_grown_after_1_s six_second_cut_off_grown",
    "catalogue": "catalogue_restored_in_place_all catalogue_rolled_back_all",
    "nights": "night_chain_local night_options_cdx night_merges_queue night_holder_back_rolled_back",
    "nights_that_reuse": "night_chain_dataset night_holder_down_rewritten night_dataset night_by_heads_calm",
    "nights_under_faults": "night_one_copy_rewritten night_blackout_merge night_base_removed",
    "models": "modelled_capture_spread_1 modelled_capture_rot modelled_page_spread_0",
    "backups": "backup_4600",
    "leases": "leased_rolling_restart leased_cut_pair leased_pause_node leased_leader_kill_node",
    "tokens_views": "token_follower_cannot_be_dialled token_leader_pause_machine view_leader_kill_machine",
    "diffs": "diff_kill_machine",
    "restarts": "unsynced_",
    "jobs_at_once": "unlike_jobs_calm",
    "tight_nights": "night_lopsided_merge_of_7_mb",
    "lateness": "late_clog_link_follower_small late_starve_leader_small late_reader_calm",
    "bytes": "audit_cancelled audit_restart_all audit_pause audit_reset audit_cut_off_follower",
    "appends": "append_kill_node append_power_loss_everywhere crawled_05 clerks_06",
    "stalls": "stall_hung_disk stall_local_load_kill_node_midway stall_client_and_leader_die",
    "lasting_faults": "lasting_kill_machine_leader lasting_cut_off_follower lasting_fill_disk_follower",
    "layers": "tiered_rename_power_loss sifted_commit_leader_kill_node overlapped_packing_origin_kill_node",
    "thin_links": "deep_queues_local",
}


@pytest.fixture(autouse=True)
def namespaces():
    """Under CI a machine without namespaces fails, so that these tests never drop out unseen."""
    if "CI" not in os.environ and subprocess.run(isolated("true"), check=False).returncode != 0:
        pytest.skip("needs root or user namespaces")


def run_harness(folder, *words):
    command = [sys.executable, "-m", "tests.faults", *words, "--out", str(folder / "runs")]
    return subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True, check=False)


def test_seeded_faults_break_no_promise(tmp_path):
    done = run_harness(tmp_path, "1-4")
    assert done.returncode == 0, done.stdout + done.stderr


def test_directed_faults_break_no_promise(tmp_path):
    done = run_harness(tmp_path, *(name for name in SCENARIOS if not name.startswith(SLOW)))
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("cases", CASES_BY_SUBJECT.values(), ids=CASES_BY_SUBJECT)
def test_the_short_cases_of_each_subject_pass(tmp_path, cases):
    done = run_harness(tmp_path, *cases.split())
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_garbled_link_is_paid_for_within_the_byte_bound(tmp_path):
    done = run_harness(tmp_path, "no_crash_garbled_wire_local")
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_skipped_fsync_is_caught(tmp_path):
    done = run_harness(tmp_path, "blackout_never", "--skip-fsync")
    assert done.returncode == 1
    assert "cannot read" in done.stdout, done.stdout + done.stderr
