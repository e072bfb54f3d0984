"""`--report` replaces an earlier report, and erases nothing else."""

import json
import os
import socket
import subprocess

import pytest
from cluster_fixture import BINARY


@pytest.fixture
def submit(shared_cluster, tmp_path):
    """Runs a job with these words of the shell after `--report`, and returns its status."""

    def run(words, **streams):
        script = f'echo key | "$0" submit reported --report {words}'
        env = os.environ | shared_cluster.env
        return subprocess.run(["sh", "-c", script, BINARY], cwd=tmp_path, env=env, **streams).returncode

    return run


@pytest.mark.parametrize("stream", ["/dev/stdout >>log", "/dev/stderr 2>>log", "/dev/fd/3 3>>log"])
def test_a_log_of_reports_only_grows(submit, tmp_path, stream):
    assert submit("log") == 0
    first = (tmp_path / "log").read_text()
    assert (submit(f"{stream} --no-such"), submit(stream), submit(stream)) == (2, 0, 0)
    log = (tmp_path / "log").read_text()
    assert log.startswith(first) and log.count('"state": "committed"') == 3


def test_a_report_stands_between_the_messages_of_its_stream(submit, tmp_path):
    assert submit("/dev/stdout >log 2>&1") == 0
    first, rest = (tmp_path / "log").read_text().split("\n", 1)
    report, end = json.JSONDecoder().raw_decode(rest)
    assert first == f"job {report['job']}" and rest[end:].startswith("\ncommitted reported")


def test_a_stream_is_taken_although_another_has_added_to_its_file(submit, tmp_path):
    with open(tmp_path / "log", "w") as log:
        (tmp_path / "log").write_text("\n" * 100_000 + "note")
        assert submit("/dev/stdout", stdout=log) == 0
    assert json.loads((tmp_path / "log").read_text()[:-4])["state"] == "committed"


def test_a_file_that_is_partly_read_is_no_stream(submit, tmp_path):
    (tmp_path / "file").write_text("head\nrest\n")
    with open(tmp_path / "file", "r+b", buffering=0) as file:
        file.readline()
        assert submit("/dev/stdout", stdout=file) == 2
    assert (tmp_path / "file").read_text() == "head\nrest\n"


def test_a_descriptor_that_is_not_open_is_refused(submit):
    assert {submit(f"/dev/fd/{number}") for number in range(3, 12)} == {2}


def test_a_report_goes_to_a_socket_as_under_systemd(submit):
    ours, theirs = socket.socketpair()
    with ours, theirs:
        assert submit("/dev/stdout", stdout=theirs) == 0
        assert json.loads(ours.recv(1 << 20))["state"] == "committed"


REWRITTEN = {
    "on one line": lambda text: json.dumps(json.loads(text)),
    "sorted": lambda text: json.dumps(json.loads(text), indent="\t", sort_keys=True),
    "with CRLF": lambda text: text.replace("\n", "\r\n"),
    "torn": lambda text: text[:20],
}


@pytest.mark.parametrize("form", REWRITTEN)
def test_a_report_is_replaced_in_any_layout(submit, tmp_path, form):
    assert submit("report") == 0
    old = (path := tmp_path / "report").read_text()
    path.write_text(REWRITTEN[form](old))
    assert submit("report") == 0
    assert json.loads(path.read_text())["version"] == json.loads(old)["version"] + 1


@pytest.mark.parametrize("form", ["REPORTREPORT", "REPORTa note\n", '{"job": "cook"}\n', "[REPORT]"])
def test_a_file_with_more_or_less_than_a_report_is_refused(submit, tmp_path, form):
    assert submit("report") == 0
    text = form.replace("REPORT", (path := tmp_path / "report").read_text())
    path.write_text(text)
    assert (submit("report"), path.read_text()) == (2, text)
