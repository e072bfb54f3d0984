"""One short recording. tests/recorder/README.md tells how to make long ones."""

import os
import subprocess
import sys

import pytest
from cluster_fixture import REPOSITORY


def run(*words):
    command = [sys.executable, "-m", *map(str, words)]
    done = subprocess.run(command, cwd=REPOSITORY / "tests", capture_output=True, text=True, check=False)
    return done.returncode, done.stdout + done.stderr


@pytest.mark.skipif(os.geteuid() != 0 and "CI" not in os.environ, reason="needs root")
def test_a_record_of_clients_under_faults_holds_and_one_with_a_lost_append_does_not(tmp_path):
    history = tmp_path / "record" / "history.jsonl"
    status, said = run("recorder", history.parent, "--seconds", 25, "--quick", "--faults", "pause,cut,node")
    assert status == 0, said
    status, said = run("recorder.plant", history, "an append is lost", "a look-up has a wrong byte")
    assert status == 0 and said.count("caught") == 2, said
