"""Both copies of a range that a later night would share are damaged (with `one`, a single copy). What it
commits must be readable."""

import os
import shutil
import time

from cases.rig.basics import say, wait
from cases.rig.disks import flip
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster, copies, has_two_copies_of_all, node_of


def show(control, one=False):
    c = LocalCluster(5)
    os.makedirs("in")
    url_file("in/first", "30M")

    def night(*more):
        return c.attempt(
            "submit",
            "t",
            "--shared",
            os.path.abspath("in") + "/*",
            "--keep",
            1,
            "--mirror",
            "before-commit",
            *more,
        )

    assert night()[0] == 0
    wait(has_two_copies_of_all, 20)
    time.sleep(2)
    leader = c.status()["leader"]
    paths = next(paths for paths in list(copies().values())[2:] if leader not in map(node_of, paths))
    for path in paths[:1] if one else paths:
        flip(path, 0.3)
    with open("in/second", "w") as out:
        out.writelines("zzzz%06d\n" % number for number in range(1000))
    want = digest_of("in/first", "in/second")
    status, _, err = night(*(["--from-scratch"] if control else []))
    if status != 0:
        return False, "the job failed, and says " + err[-200:]
    shown = c.table("t")
    say(
        "night 2 committed version",
        shown["version"],
        "| ls: mirrored =",
        shown["mirrored"],
        "at_risk =",
        shown["at_risk"],
    )
    shutil.rmtree("in")
    if one:
        c.destroy_machine(node_of(paths[1]))
    got = c.digest("t")
    if got == want:
        return False, "the committed version reads whole"
    return True, "a job on sound input exited 0, and its version gives " + got
