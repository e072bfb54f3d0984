"""A dataset is loaded again with one more file, while both copies of an old chunk are damaged. `one`: one
copy is damaged, and the other's machine is lost after the load. In the control, it loads under a new name."""

import os
import shutil

from cases.rig.basics import say, until
from cases.rig.disks import flip
from cases.rig.inputs import digest_of, url_file, write
from cases.rig.local import LocalCluster, copies, node_of


def show(control, one=False):
    c = LocalCluster(5)
    os.makedirs("in")
    url_file("in/first", "30M")
    c.must("load", "d", "in/first")
    until(lambda: all(len(paths) == 2 for paths in copies("chunk-*").values()), "two copies")
    leader = c.leader()
    paths = next(paths for paths in copies("chunk-*").values() if leader not in map(node_of, paths))
    for path in paths[:1] if one else paths:
        flip(path, 0.3)
    write("in/second", (b"zzzz%06d\n" % number for number in range(1000)))
    want = digest_of("in/first", "in/second")
    name = "e" if control else "d"
    status, _, err = c.attempt("load", name, "in/first", "in/second")
    say("load exits", status, err[-300:])
    if status != 0:
        return False, "the load failed"
    say("at_risk:", c.table(name)["at_risk"])
    shutil.rmtree("in")
    if one:
        c.destroy_machine(node_of(paths[1]))
    status, _, err = c.attempt("submit", "t", "--dataset", name, "--patience", "15s", timeout=80)
    if status == 0 and c.digest("t") == want:
        return False, "the dataset is whole"
    return True, f"a load of sound files exited 0, and a job on its dataset exits {status}: {err[-250:]}"
