"""One node's disk dies, so that every open gives EIO. Its copies must be replaced."""

import time

from cases.rig.basics import ROOT, say, wait
from cases.rig.disks import shut_down_filesystem
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster

SICK = "n6"


def show(control):
    c = LocalCluster(7)
    c.give_own_disk(SICK)
    want = digest_of(url_file("in", "20M"))
    for _ in range(5):
        c.must(
            *"submit t --from-scratch --keep 1 --shared".split(), f"{ROOT}/in", "--mirror", "before-commit"
        )
        time.sleep(4)
        partners = [node for two in c.holders("t") if SICK in two for node in two if node != SICK]
        if partners:
            break
    say(SICK, "holds a copy of", len(partners), "parts")
    if not control:
        shut_down_filesystem("cluster/" + SICK)
        status, _, err = c.attempt("verify", "t")
        say("verify exits", status, "|", err.splitlines()[0][-110:])
        replaced = wait(lambda: c.is_safe("t") and all(SICK not in two for two in c.holders("t")), 100, 2)
        say("its copies were replaced" if replaced else "100 s later it still counts as a holder")
    shown = c.table("t")
    say("ls: mirrored =", shown["mirrored"], "at_risk =", shown["at_risk"], "| node is up:", c.is_up(SICK))
    say("destroying", partners[0])
    c.destroy_machine(partners[0])
    got = c.digest("t")
    if got == want:
        return False, "the table reads whole after one machine was destroyed"
    return (
        True,
        "shown as mirrored=%s, at_risk=%d, never repaired, and after one lost machine cat gave %s"
        % (shown["mirrored"], shown["at_risk"], got),
    )
