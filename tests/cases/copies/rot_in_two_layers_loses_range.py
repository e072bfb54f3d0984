"""A range is a delta on a whole file. One holder's whole file is damaged, and the other's delta. No machine
is lost and each file has a sound copy, so the range must be repaired. In the control both damaged files are
on one holder."""

from cases.copies._keys import keys
from cases.rig.basics import until, wait
from cases.rig.disks import flip
from cases.rig.inputs import sorted_text
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", "--mirror", "before-commit", "--keep", 1, stdin=keys(1, 4000))
    c.must("merge", "t", stdin=keys(2, 100))
    [[one, other]] = c.holders("t")
    until(lambda: c.files(one, "layer-*") and c.files(other, "layer-*"), "the first version to go")
    [whole], [delta] = c.files(one, "layer-*"), c.files(one if control else other, "segment-*")
    flip(whole)
    flip(delta)
    wait(lambda: c.attempt("verify", "t")[0] == 0, 30, 2)
    status, out, said = c.attempt("cat", "t")
    left = [path.split("/")[1] + ":" + path.split("/")[-1][:15] for path in c.files("n*")]
    lost = out != sorted_text(keys(1, 4000) + keys(2, 100))
    return lost, f"the nodes have {left}; cat exits {status}: {said[-200:]}"
