"""A node returns with damaged files that were long since replaced. They must not take the place of sound
copies."""

import os
import time

from cases.rig.basics import say, wait
from cases.rig.disks import flip
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, copies, has_two_copies_of_all, node_of


def show(control):
    c = LocalCluster(5)
    want = digest_of(url_file("in", "40M"))
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    wait(has_two_copies_of_all, 20)
    time.sleep(3)
    away = next(one for one in ("n4", "n2") if one != c.status()["leader"])
    c.kill(away)
    assert wait(lambda: not c.is_up(away), 40)

    def elsewhere(name):
        return [path for path in copies()[name] if node_of(path) != away]

    held = [name for name, paths in copies().items() if away in map(node_of, paths)]
    assert wait(lambda: c.is_safe("t") and all(len(elsewhere(name)) == 2 for name in held), 90), "no repair"
    say("without", away, "the table is mirrored again, and verify exits", c.attempt("verify", "t")[0])
    if not control:  # whatever took the machine down has also hurt its disk
        for path in c.files(away, "segment-*"):
            flip(path, 0.3)
    c.start_all()

    def thinned():
        return [name for name in held if len(elsewhere(name)) < 2]

    wait(thinned, 15, 0.02)
    time.sleep(3)
    names, shown = thinned(), c.table("t")
    say(
        len(names),
        "of",
        len(held),
        "ranges had a copy on another node deleted | ls: mirrored =",
        shown["mirrored"],
        "at_risk =",
        shown["at_risk"],
    )
    left = [node_of(path) for name in names or held for path in elsewhere(name)]
    victim = max(left, key=left.count)
    say("destroying", victim)
    c.destroy_machine(victim)
    got = c.digest("t")
    if got == want:
        return False, "the table reads whole after one machine was destroyed"
    time.sleep(20)
    return (
        True,
        "sound copies of %d ranges were deleted in favour of damaged ones; "
        "after one lost machine %d ranges are unreadable, and cat gave %s"
        % (len(names), c.table("t")["unreadable"], got),
    )
