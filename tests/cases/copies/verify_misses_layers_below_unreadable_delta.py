"""While a node is stopped, a delta's footer and the layer below it are damaged. Its disk is full for a
moment, so `verify` comes before the repair, and passes. Once `ls` shows two copies, the other holder is
destroyed. In the control, only the delta is damaged."""

import os

from cases.copies._keys import keys
from cases.rig.basics import shell, until
from cases.rig.disks import fill_up, flip
from cases.rig.inputs import sorted_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", "--mirror", "before-commit", "--keep", 1, stdin=keys(1, 4000))
    c.must("merge", "t", stdin=keys(2, 100))
    [[sick, other]] = c.holders("t")
    full = [node for node in ("n0", "n1", "n2") if node != other]
    for node in full:
        c.give_own_disk(node)
    [layer] = until(lambda: c.files(sick, "layer-*"), "the first version to go")
    assert sorted(c.holders("t")[0]) == sorted([sick, other])
    [delta] = c.files(sick, "segment-*")
    for node in full:
        fill_up(c.dir(node))
    c.kill(sick)
    flip(delta, 1 - 10 / os.path.getsize(delta))
    if not control:
        flip(layer)
    c.start_all()
    until(lambda: c.attempt("verify", "t")[0] == 0, "verify to pass")
    shell(f"rm cluster/{sick}/filler-*")
    until(lambda: c.is_safe("t"), "two copies")
    shell("rm cluster/n*/filler-*")
    c.kill(other)
    shell(f"rm -r cluster/{other}/data")
    c.start_all()
    status, out, said = c.attempt("cat", "t")
    lost = out != sorted_text(keys(1, 4000) + keys(2, 100))
    return lost, f"verify passed, and ls showed two copies; then cat exits {status}: {said[-200:]}"
