"""Of four machines, one has been down since before an upload, and two have full disks. A full disk gives a
clear error, so the upload must say that there is no space, and not wait all of --patience (by default ten
minutes) to blame the node that it never needed. In the control, that node is drained before it goes down."""

import os
import time

from cases.rig.basics import shell, until
from cases.rig.inputs import url_file
from cases.rig.local import LocalCluster


def mount_small(path):
    os.mkdir(path)
    shell(f"mount -t tmpfs -o size=40m none {path}")


def show(control):
    c = LocalCluster(4)
    for name in "n1", "n2":
        c.give_own_disk(name, mount_small)
    keys = url_file("keys", "10M")
    if control:
        c.must("cluster", "drain", "n3")
    c.kill("n3")
    until(lambda: c.attempt("submit", "small", stdin=b"a\n")[0] == 0, "a job without n3")
    time.sleep(8)
    for name in "n1", "n2":
        shell(f"cat /dev/zero > cluster/{name}/filler", check=False)
    began = time.time()
    status, _, said = c.attempt("submit", "t", keys, "--patience", "50s")
    took = time.time() - began
    assert status == 1, said
    return took > 45 or "space" not in said, f"submit exits 1 after {took:.0f} s: {said[-200:]}"
