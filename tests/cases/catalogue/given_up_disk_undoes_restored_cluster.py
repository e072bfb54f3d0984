"""A cluster has a backup of Monday. Since then it has gone on from restored disks (twice here; once does it
every other time, and an upgrade counts too). It is restored to Monday's again, but n3 is dead, so it is given
up with `cluster recover`. The cluster commits a table and a takedown. Then n3 returns with its disk. In the
control there were no restores in between.

A disk that was given up and returns replaces no records."""

import glob
import time

from cases.rig.basics import say, shell
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines

NODES = range(4)


def show(control):
    c = HostCluster(4)

    def back_up(name):
        c.stop(*NODES)
        for node in NODES:
            shell(f"tar -C {c.data} -cf {name}-n{node}.tar n{node}")
        c.start(*NODES)
        c.ready()

    def put_back(name, node):
        shell(f"rm -rf {' '.join(c.disk(node))} && tar -C {c.data} -xf {name}-n{node}.tar")

    def restore(name):
        c.stop(*NODES)
        for node in NODES:
            put_back(name, node)
        c.start(*NODES)
        say(f"restored to {name}: epoch", c.ready()["epoch"])

    def look():
        return c.tables(), len(c.attempt("cat", "index")[1].splitlines())

    c.put("index", url_lines("k", 2000), "--mirror", "before-commit")
    back_up("monday")
    if not control:
        restore("monday")
        back_up("noon")
        restore("noon")
    c.put("mistake", url_lines("m", 10))

    c.stop(*NODES)
    for node in 0, 1, 2:
        put_back("monday", node)
    c.start(0, 1, 2)
    time.sleep(3)
    c.must("cluster", "recover", "--without", "n3", "--accept-loss")
    c.put("later", url_lines("new", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,k0")
    before = look()

    c.start(3)
    time.sleep(8)
    c.ready(20, must=False)
    after = look()
    kept = len(glob.glob(f"{c.data}/n*/later-records"))
    return (
        before != after,
        f"tables and keys of index: {before} before, and {after} after; {kept} nodes have later-records",
    )
