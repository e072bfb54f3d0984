"""A cluster has a backup of Monday and one of Tuesday. Between the two it went on from restored disks (twice
here; once does it every other time, and an upgrade or `cluster recover` counts too). It is restored to
Monday's as docs/backup.md says, and commits a table and a takedown. Then one machine dies, and is restored
whole from its latest backup, which is Tuesday's. In the control it is restored from Monday's.

A confirmed write survives any one machine that returns from a backup."""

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
            shell(f"tar -C {c.data} -cf {name}-n{node}.tar n{node} && cp -a {c.etc(node)} {name}-etc{node}")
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
    restore("monday")
    back_up("noon")
    restore("noon")
    c.put("mistake", url_lines("m", 10))
    back_up("tuesday")

    restore("monday")
    c.put("later", url_lines("new", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,k0")
    before = look()

    c.stop(0, kill=True)
    put_back(day := "monday" if control else "tuesday", 0)
    shell(f"rm -rf {c.etc(0)}")
    shell(f"cp -a {day}-etc0 {c.etc(0)}")
    c.start(0)
    time.sleep(8)
    c.ready(20, must=False)
    after = look()
    kept = len(glob.glob(f"{c.data}/n*/later-records"))
    return (
        before != after,
        f"tables and keys of index: {before} before, and {after} after; {kept} nodes have later-records",
    )
