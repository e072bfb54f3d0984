"""A node starts with a truncated file under a delta. It must still free its space when the tables are
removed."""

import glob
import os
import time

from cases.rig.basics import say, wait
from cases.rig.disks import flip
from cases.rig.inputs import digest_of, url_file
from cases.rig.local import LocalCluster

NODE = "n6"


def show(control):
    c = LocalCluster(7)
    url_file("in", "20M")
    want = digest_of("in", url_file("more", "300K", 2))
    c.must("submit", "other", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    c.must("submit", "t", "--shared", os.path.abspath("in"), "--mirror", "before-commit")
    job = c.table("t")["job"]
    time.sleep(3)
    c.must("merge", "t", "--shared", os.path.abspath("more"))
    time.sleep(3)
    # If the repair happens to pick this node again, the file is replaced and all is well. So try up to five.
    for _ in range(5):
        c.kill(NODE)
        path = glob.glob(f"cluster/{NODE}/data/{job}/segment-*")[0]
        if control:  # damage that leaves the file's metadata readable
            flip(path, 0.3)
        else:
            os.truncate(path, os.path.getsize(path) // 2)
        c.start_all()
        c.attempt("verify", "t")
        time.sleep(5)
        assert wait(
            lambda: all(not one["at_risk"] for one in c.json("versions", "t", "--json")["versions"]), 60
        ), "no repair"
        if control or c.files(NODE, "damaged-*"):
            break
    assert c.digest("t") == want
    say("repaired; removing both tables")
    c.must("rm", "t")
    c.must("rm", "other")
    freed = wait(lambda: not c.files(NODE), 80, 1)
    left = c.files(NODE)
    say("files on each node:", {node["name"]: len(c.files(node["name"])) for node in c.config()["nodes"]})
    if freed:
        return False, "all space was freed"
    c.kill(NODE)
    c.start_all()
    status, _, err = c.attempt("cluster", "drain", NODE, timeout=45)
    return (
        True,
        "80 s after rm, %s keeps %d files (%d KiB) of both tables, %d after a restart; drain exits %s: %s"
        % (
            NODE,
            len(left),
            sum(map(os.path.getsize, c.files(NODE))) >> 10,
            len(c.files(NODE)),
            status,
            err[-80:],
        ),
    )
