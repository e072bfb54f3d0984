"""One disk hangs. A merge into a table that is still spread must end."""

import os
import signal
import time

from cases.rig.basics import ROOT, say
from cases.rig.disks import mount_bindfs
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster
from cases.rig.processes import processes_with

HUNG = "n6"


def show(control):
    c = LocalCluster(7)
    c.give_own_disk(HUNG, mount_bindfs)
    want = digest_of(url_file("in", "20M"), url_file("more", "300K", 2))
    for _ in range(5):
        # The control has the same hung disk, and a mirrored table.
        c.must(
            *"submit t --from-scratch --keep 1 --shared".split(),
            f"{ROOT}/in",
            "--mirror",
            "before-commit" if control else "never",
        )
        time.sleep(3)
        held = sum(HUNG in nodes for nodes in c.holders("t"))
        if held >= 1:
            break
    say(HUNG, "holds", held, "parts; hanging its disk")
    disk = processes_with("bindfs")
    for pid in disk:
        os.kill(pid, signal.SIGSTOP)
    try:
        job = c.detach("merge", "t", "--shared", os.path.abspath("more"), "--patience", "30s")
        status, _, err = c.attempt("job", "wait", job, timeout=240)
        state = " ".join(c.must("job", "status", job).decode().splitlines()[-1].split())
    finally:
        for pid in disk:
            os.kill(pid, signal.SIGCONT)
    if status is None:
        return True, "no verdict after 240 s, with --patience 30s: " + state
    if status == 0 and c.digest("t") != want:
        return True, "the merge committed other keys"
    return False, "the merge ended: " + state
