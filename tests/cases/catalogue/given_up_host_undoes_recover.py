"""Most keepers are given up. One of them, which has a revision that the survivors missed, is started
again."""

import json
import shutil
import time

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(5)
    keys = url_lines("k", 1000)
    c.put("index", keys)
    laptop = c.client("laptop")

    def edit():
        file = c.config()
        file["memory_bytes"] *= 2
        c.must("cluster", "sync")
        json.dump(file, open(c.admin + "/cluster.json", "w"), indent=2)
        c.must("cluster", "sync", show=True)

    if control:  # all nodes see the change
        edit()
    c.stop(4)
    c.stop(1)
    time.sleep(6)
    if not control:
        edit()
    c.stop(0, 2, 3, kill=True)
    c.start(1, 4)
    time.sleep(2)
    for i in 5, 6:
        c.must("cluster", "add", c.host(i), "--authority-key", c.admin + ".ca-key.pem", at=laptop)
        shutil.copytree(laptop, c.etc(i))
        c.start(i)
    time.sleep(3)
    c.must("cluster", "recover", "--without", "n0,n2,n3", "--accept-loss", at=laptop, show=True, timeout=100)
    c.put("after", keys, "--mirror", "before-commit", at=laptop)

    def files():
        return [(c.config(c.etc(i))["revision"], len(c.config(c.etc(i))["nodes"])) for i in (1, 4, 5, 6)]

    before = files()
    c.start(0)
    time.sleep(20)
    after = files()
    c.stop(*range(7))
    c.start(0, 1, 4, 5, 6)
    time.sleep(3)
    exits = {f"n{i}": c.processes[i].poll() for i in (0, 1, 4, 5, 6) if not c.running(i)}
    say(c.log(5).splitlines()[-1])
    code, out, _ = c.attempt("cat", "after", at=laptop, timeout=70)
    c.attempt("cluster", "status", at=laptop, show=True)
    return (
        after != before,
        f"(revision, nodes) on the serving hosts went from {before} to {after}; after a restart "
        f"{exits} exit, and cat gives {code} with {len(out.splitlines())} of {len(keys)} keys",
    )
