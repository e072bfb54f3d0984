"""Each range is a delta on a whole file. A node is restarted, and has lost the folder with its deltas. A bit
has rotted in one whole file on another node. Each file still has a sound copy, so the table must be repaired.
In the control those deltas are damaged, and not gone."""

import os

from cases.copies._keys import keys
from cases.rig.basics import say, until, wait
from cases.rig.disks import flip
from cases.rig.inputs import digest_of, write
from cases.rig.local import LocalCluster, copies, node_of
from cases.rig.rot import rot


def show(control, every=False):
    c = LocalCluster(3)
    one = c.leader()
    c.give_own_disk(one)
    write("1", [keys(1, 2000000)])
    c.must("submit", "t", "1", "--mirror", "before-commit", "--keep", 1, "--part-size", "1M")
    c.must("merge", "t", write("2", [keys(2, 3000)]))
    until(lambda: len(copies("layer-*")) == len(copies()), "the first version to go")
    other = min({"n0", "n1", "n2"} - {one, c.leader()})  # a new leader would put off deletions
    pairs = [paths for paths in copies("layer-*").values() if {*map(node_of, paths)} == {one, other}]
    wholes = [path for paths in pairs for path in paths if node_of(path) == one]
    say(len(wholes), "of", len(copies()), "ranges are on", one, "and", other)
    c.must("verify", "t")
    for whole in wholes if every else wholes[-1:]:
        rot(whole)
        with open(whole, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    c.kill(other)
    for delta in c.files(other, "segment-*"):
        if control:
            flip(delta)
        else:
            os.remove(delta)
    c.start_all()
    wait(lambda: c.is_safe("t") and c.attempt("verify", "t")[0] == 0, 20, 2)
    got = c.digest("t")
    name = whole.split("layer-")[1]
    left = [node_of(path) + ":" + os.path.basename(path) for path in c.files("n*", "*" + name)]
    return got != digest_of("1", "2"), f"of the whole file, {left} is left; cat gives {got}"
