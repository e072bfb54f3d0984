"""An upload whose sender is gone must not hold its space for long."""

import contextlib
import random
import signal
import subprocess
from pathlib import Path

import pytest
from cluster_fixture import PIN_SECONDS, freeze_when, wait_until

pytestmark = pytest.mark.timed


def write_input(path):
    path.write_bytes(random.Random(1).randbytes(48 << 20))
    return path


def is_idle(cluster):
    """Whether no thread of any node computes, or waits for a core or a disk."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        pids = [cluster.pid(f"n{node}") for node in range(cluster.nodes)]
        threads = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/stat")]
        return all(path.read_text().rpartition(") ")[2][0] in "ST" for path in threads)


def freeze_in_mid_upload(cluster, pid, uploads):
    """Stops the process at a moment when an upload waits for its next page."""

    def have_pages_to_come():
        wait_until(lambda: is_idle(cluster) and is_idle(cluster), "uploads that have all their pages to end")
        return uploads()

    freeze_when([pid], lambda: uploads() and have_pages_to_come(), "an upload")


def test_those_of_a_killed_client_go_at_once(cluster):
    def uploads():
        return list(cluster.folder.glob("n*/scratch/*.upload"))

    with cluster.start("load", "d", write_input(cluster.inputs / "keys")) as client:
        freeze_in_mid_upload(cluster, client.pid, uploads)
        client.kill()
    wait_until(lambda: not uploads(), "the uploads to go", timeout=5)


def test_those_of_a_silent_node_go_soon(cluster):
    def uploads():
        return list(cluster.folder.glob("n[012]/scratch/*.upload"))

    write_input(cluster.inputs / "n3")
    with cluster.start("load", "d", "--local", cluster.inputs / "{node}", "--nodes=n3") as client:
        freeze_in_mid_upload(cluster, cluster.pid("n3"), uploads)
        wait_until(lambda: not uploads(), "the uploads to go", timeout=20)
        client.kill()


def test_a_killed_upload_soon_gives_way_to_its_tables_next_job_but_a_paused_one_does_not(shared_cluster):
    def start(table):
        client = shared_cluster.start("submit", table, stdin=subprocess.PIPE)
        client.stderr.readline()
        return client

    with start("upload-killed") as killed, start("upload-paused") as paused:
        killed.kill()
        paused.send_signal(signal.SIGSTOP)
        try:
            queued = shared_cluster.run("submit", "upload-paused", "--detach", stdin=b"second\n").stdout
            shared_cluster.run("submit", "upload-killed", stdin=b"key\n", timeout=PIN_SECONDS / 2)
        finally:
            paused.send_signal(signal.SIGCONT)
        assert b"as version 1" in paused.communicate(b"first\n")[1]
    assert b"as version 2" in shared_cluster.run("job", "wait", queued.decode().strip()).stderr
