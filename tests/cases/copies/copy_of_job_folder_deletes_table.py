"""Each job's folder gets a copy beside it (cp -a JOB JOB.bak). The next start must delete no stored file."""

import glob
import os
import time

from faults.network import tool

from cases.rig.basics import say
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(4)
    want = digest_of(url_file("in", "20M"))
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    time.sleep(4)
    c.must("cluster", "down")
    folders = glob.glob("cluster/n?/data/*")

    def count():
        return sum(len(glob.glob(folder + "/segment-*")) for folder in folders)

    before = count()
    for number, folder in enumerate(folders):
        tool("cp", "-a", folder, "elsewhere-%d" % number if control else folder + ".bak")
    status, _, err = c.attempt("cluster", "up", "--dir", c.folder)
    if status != 0:
        if count() == before and ".bak" in err:
            return False, "a node refuses to start, names the folder, and has deleted nothing"
        raise RuntimeError(err)
    time.sleep(8)
    shown = c.table("t")
    left = count()
    say(
        "segments in the real folders:",
        before,
        "->",
        left,
        "| ls: mirrored =",
        shown["mirrored"],
        "at_risk =",
        shown["at_risk"],
    )
    got = c.digest("t")
    if got == want and left >= before:
        return False, "no stored file was deleted, and the table reads whole"
    return (
        True,
        "with no fault, %d of %d stored files were deleted while ls said mirrored=%s; cat gave %s"
        % (before - left, before, shown["mirrored"], got),
    )
