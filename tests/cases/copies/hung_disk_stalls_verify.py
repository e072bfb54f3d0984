"""One disk hangs, for reads too. `verify` must end."""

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
    want = digest_of(url_file("in", "20M"))
    for _ in range(5):
        c.must(
            *"submit t --from-scratch --keep 1 --shared".split(), f"{ROOT}/in", "--mirror", "before-commit"
        )
        time.sleep(4)
        held = sum(HUNG in two for two in c.holders("t"))
        if held:
            break
    say(HUNG, "holds a copy of", held, "parts")
    disk = [] if control else processes_with("bindfs")
    try:
        for pid in disk:
            os.kill(pid, signal.SIGSTOP)
        say("cat works:", c.digest("t") == want)
        status, _, err = c.attempt("verify", "t", timeout=200)
        shown = c.table("t")
    finally:
        for pid in disk:
            os.kill(pid, signal.SIGCONT)
    if status is None:
        return True, "verify has not ended after 200 s, and ls says mirrored=%s, at_risk=%d" % (
            shown["mirrored"],
            shown["at_risk"],
        )
    return False, f"verify ended with status {status}"
