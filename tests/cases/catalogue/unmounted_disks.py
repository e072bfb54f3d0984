"""After a power cut, the nodes start before their data disks are mounted. The operator then mounts the
disks and restarts the machines one at a time, as docs/cluster.md says. Renaming folders stands in for
mounting."""

import os
import shutil

from cases.rig.basics import say
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines

N = 4


def show(control):
    c = HostCluster(N)
    keys = url_lines("real", 50000)
    c.put("index", keys, "--mirror", "before-commit")
    say("epoch", c.status()["epoch"])
    c.attempt("ls", show=True)
    c.stop(*range(N), kill=True)

    def unmount(i):
        for folder in c.disk(i):
            if os.path.exists(folder):
                os.rename(folder, folder + ".disk")

    def mount(i):
        for folder in c.disk(i):
            if os.path.exists(folder + ".disk"):
                shutil.rmtree(folder, ignore_errors=True)
                os.rename(folder + ".disk", folder)

    if not control:
        for i in range(N):
            unmount(i)
    c.start(*range(N))
    seen = c.ready(30, must=False)
    c.attempt("ls", show=True)
    first = int(seen["leader"][1:]) if seen else 0
    for i in sorted(range(N), key=lambda i: i != first):  # the leader's machine happens to come first
        c.stop(i)
        mount(i)
        c.start(i)
        seen = c.ready(45, must=False)
        say(
            f"n{i} has its disk again;",
            f"no keeper is behind, epoch {seen['epoch']}, tables {c.tables()}" if seen else "not ready",
        )
    c.stop(*range(N))
    c.start(*range(N))
    c.ready()
    c.attempt("ls", show=True)
    code, out, err = c.attempt("cat", "index")
    if (code, out) == (0, sorted_lines(keys)):
        return False, "the table is whole"
    kept = [node["later_records"] for node in c.status()["nodes"] if node["later_records"]]
    return (
        True,
        f"every disk is back unharmed, but cat index says {err.strip()[:70]!r}; later-records: {kept}",
    )
