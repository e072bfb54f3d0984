"""An upload whose sender is gone must not hold its space for long."""

import os
import random
import signal
import time

from cluster_fixture import wait_until


def write_input(path):
    path.write_bytes(random.Random(1).randbytes(48 << 20))
    return path


def freeze_in_mid_upload(pid, uploads):
    """Stops the process at a moment when an upload waits for its next page."""

    def caught():
        if not uploads():
            return False
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.5)  # for those that have all their pages
        if uploads():
            return True
        os.kill(pid, signal.SIGCONT)
        return False

    deadline = time.monotonic() + 30
    while not caught():
        assert time.monotonic() < deadline, "no upload was seen"


def test_those_of_a_killed_client_go_at_once(cluster):
    def uploads():
        return list(cluster.folder.glob("n*/scratch/*.upload"))

    with cluster.start("load", "d", write_input(cluster.inputs / "keys")) as client:
        freeze_in_mid_upload(client.pid, uploads)
        client.kill()
    wait_until(lambda: not uploads(), "the uploads to go", timeout=5)


def test_those_of_a_silent_node_go_soon(cluster):
    def uploads():
        return list(cluster.folder.glob("n[012]/scratch/*.upload"))

    write_input(cluster.inputs / "n3")
    with cluster.start("load", "d", "--local", cluster.inputs / "{node}", "--nodes=n3") as client:
        freeze_in_mid_upload(cluster.pid("n3"), uploads)
        wait_until(lambda: not uploads(), "the uploads to go", timeout=20)
        client.kill()
