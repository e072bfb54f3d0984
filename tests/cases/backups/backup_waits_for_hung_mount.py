"""The leader's mount of the place hangs, first in a backup and then in a restore. The other three nodes reach
it, so both must succeed. In the control it works."""

import time
from pathlib import Path

from cases.rig.basics import ROOT
from cases.rig.disks import Mount
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster


def show(control):
    shared = Path(ROOT, "shared")
    shared.mkdir()
    mount = Mount(shared, Path(ROOT, "view"))
    c = LocalCluster(4, inputs=[shared], outputs=[shared])

    def restart(name):
        c.restart_gently(name, [(mount.place, shared)] if name == "n2" else [])

    restart("n2")
    c.make_leader("n2", restart)
    c.must("submit", "t", "--mirror", "before-commit", stdin=(text := url_text("a", 80_000)))
    if not control:
        mount.hang()
    seconds = []
    for words in (("backup", "t"), ("restore", "copy")):
        began = time.time()
        status, _, said = c.attempt(*words, shared / "t", timeout=180)
        if status != 0:
            return True, f"{words[0]} exits {status}: {said}"
        seconds.append(round(time.time() - began))
    return c.attempt("cat", "copy")[1] != sorted_text(text), f"they took {seconds} s"
