"""Three of four machines are restored from a backup made before the fourth became a keeper. It kept its
disk, and starts 10 s later. `first`: it starts 3 s before them, and their etcd folders are restored too.
The control takes the backup after the change."""

import shutil
import time

from faults.network import tool

from cases.rig.basics import ROOT, until
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control, first=False):
    n = 3  # the survivor's number
    c = HostCluster(n)
    keys = url_lines("real", 20000)
    c.put("index", keys, "--mirror", "before-commit")

    def backup():
        running = list(c.processes)
        c.stop(*running)
        tool("cp", "-a", c.data, ROOT + "/backup")
        c.start(*running)
        c.ready()

    def survivor_keeps():
        survivor = c.ready()["nodes"][n]
        return survivor["keeper"] and survivor["caught_up"]

    if not control:
        backup()
    c.must("cluster", "add", c.host(n), show=True)
    c.install(n)
    c.start(n)
    c.ready()
    time.sleep(5)
    until(survivor_keeps, "the new keeper", 120)
    if control:
        backup()
    c.put("later", url_lines("later", 2000), "--mirror", "before-commit")
    c.must("takedown", "add", "index", "--prefix", "org,real07)")
    want = sorted_lines([key for key in keys if not key.startswith(b"org,real07)")])
    assert c.must("cat", "index") == want
    until(survivor_keeps, "the new keeper", 120)
    c.stop(*range(n + 1), kill=True)
    for i in range(n):  # as docs/backup.md restores a machine
        for folder in c.disk(i):
            shutil.rmtree(folder, ignore_errors=True)
        tool("cp", "-a", f"{ROOT}/backup/n{i}", c.disk(i)[0])
        if first:
            tool("cp", "-a", f"{ROOT}/backup/etcd-m{i}", c.disk(i)[1])
    c.start(*([n] if first else range(n)))
    time.sleep(3 if first else 10)
    c.start(*range(n + 1))
    c.ready()
    time.sleep(3)
    c.attempt("cluster", "status", show=True)
    tables, got = c.tables(), c.must("cat", "index")
    if tables == ["index", "later"] and got == want:
        return False, "the newest surviving state is used"
    return True, f"all nodes run; tables {tables}, and {got.count(b'org,real07)')} taken-down keys are served"
