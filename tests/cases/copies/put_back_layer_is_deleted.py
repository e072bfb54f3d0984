"""A node's files are backed up after night two. A third changes nothing, and drops version 1. Then both
copies are lost. The operator puts the files back from the bottom up, with a pause between the two folders, as
a large copy has. "Putting either file back, with its layers, restores the range." In the control, the delta
comes first."""

import os
import shutil
import time

from cases.copies._keys import keys
from cases.rig.basics import shell, until, wait
from cases.rig.inputs import digest_of, write
from cases.rig.local import LocalCluster, copies, node_of


def show(control):
    c = LocalCluster(3)

    def night():
        files = os.path.abspath("in/*")
        return c.commit("submit", "t", "--shared", files, "--mirror", "before-commit")["job"]

    write("in/1", [keys(1, 5000)])
    whole = night()
    write("in/2", [keys(2, 100)])
    delta = night()
    [[node, _]] = [map(node_of, paths) for paths in copies(job=delta).values()]
    shell(f"mkdir backup && cd cluster/{node}/data && cp --parents */segment-* ../../../backup")
    night()
    until(lambda: not copies(job=whole), "version 1 to go")

    c.kill("n0", "n1", "n2")
    shell("rm -r cluster/n*/data/*")
    c.start_all()
    one, two = [delta, whole] if control else [whole, delta]
    shutil.copytree(f"backup/{one}", f"cluster/{node}/data/{one}")
    time.sleep(20)
    shutil.copytree(f"backup/{two}", f"cluster/{node}/data/{two}")
    wait(lambda: not c.table("t")["unreadable"], 40)
    got = c.digest("t")
    left = len(copies("*", whole))
    return got != digest_of("in/1", "in/2"), f"{left} of the whole file's names are left; cat gives {got}"
