"""A spread range loses its segment and a run. Once the run is put back, the range must be rebuilt."""

import os
import shutil
import time

from cases.rig.basics import say, wait
from cases.rig.disks import flip
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(5)
    want = digest_of(url_file("in", "20M"))
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "never")
    time.sleep(3)
    owner = c.holders("t")[0][0]
    origin = next(node for node in ("n0", "n1", "n2") if node != owner and c.files(node, "run-*"))
    segment, run = c.files(owner, "segment-*")[0], c.files(origin, "run-*")[0]
    shutil.copy(segment, "backup-segment")
    shutil.copy(run, "backup-run")
    flip(segment)
    os.truncate(run, os.path.getsize(run) // 2)
    c.attempt("verify", "t")
    assert wait(lambda: c.table("t")["unreadable"], 30), "the damage cost no range"
    time.sleep(5)
    if control:  # the other of the two files
        folder, name = os.path.split(segment)
        shutil.copy("backup-segment", f"{folder}/damaged-{name}")
    else:
        shutil.copy("backup-run", run)
    assert wait(lambda: c.log_lines(owner if control else origin, "file_taken_back"), 90), (
        "the file was not taken back"
    )
    say("the node has taken the file back")
    healed = wait(lambda: c.table("t")["at_risk"] == 0, 60, 1)
    shown = c.table("t")
    if not healed:
        say("60 s later ls says unreadable =", shown["unreadable"], "| cat works:", c.digest("t") == want)
    say("destroying", origin)
    c.destroy_machine(origin)
    got = c.digest("t")
    if healed and got == want:
        return False, "the range was rebuilt, and survives the loss of a machine"
    return (
        True,
        "the range stayed UNREADABLE and unrepaired after its "
        "file was taken back; after one lost machine cat gave " + got,
    )
