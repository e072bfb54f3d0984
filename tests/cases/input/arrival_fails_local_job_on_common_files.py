"""All nodes see one folder. A new file arrives while one node is away. In the control none does."""

import os
import signal
import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    folder = Path(ROOT)
    (data := folder / "data").mkdir()
    (data / "f").write_bytes(text := url_text("a", 1000))
    cluster = LocalCluster(4, memory="256M", inputs=[data])
    away = cluster.pid("n3" if cluster.leader() != "n3" else "n2")
    os.kill(away, signal.SIGSTOP)
    client = cluster.spawn_for_text("submit", "t", "--local", data / "*")
    time.sleep(1)
    if not control:
        (data / "late").write_bytes(b"late\n")
    os.kill(away, signal.SIGCONT)
    said = client.communicate(timeout=100)[0]
    if client.returncode != 0:
        return True, said.splitlines()[-1][:250]
    got = cluster.must("cat", "t")
    right = sorted_text(text), sorted_text(text + b"late\n")
    return got not in right, f"committed {len(got.splitlines())} keys"
