"""A stopped cluster is copied to four new hosts, whose addresses are put in the cluster file. All nodes
are started. It must serve, or say what to do, and that must work."""

import glob
import os
import shutil

from faults.network import tool

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(4)
    keys = url_lines("real", 20000)
    c.put("index", keys, "--mirror", "before-commit")
    c.stop(*range(4))
    os.rename(c.data, c.data + ".old")
    tool("cp", "-a", c.data + ".old", c.data)
    if not control:
        settings = open(c.admin + "/cluster.json").read()
        open(c.admin + "/cluster.json", "w").write(settings.replace(c.network + ".", c.network + ".1"))
        for i in range(4):
            c.install(i)
    c.start(*range(4))
    if not control and wait(lambda: "cluster init" in c.attempt("ls", timeout=8)[2], 30):
        said = c.attempt("cluster", "status")[2]
        if "cluster init" not in said or "recover" in said:
            return True, f"status gives other advice: {said}"
        c.stop(*range(4))
        for folder in glob.glob(c.data + "/etcd-*"):
            shutil.rmtree(folder)
        shutil.rmtree(c.admin)
        os.unlink(c.admin + ".ca-key.pem")
        hosts = ",".join(f"{c.network}.1{i + 1}" for i in range(4))
        c.must(
            "cluster", "init", "--dir", c.admin, "--hosts", hosts, "--data-dir", c.data, "--memory", "128M"
        )
        for i in range(4):
            c.install(i)
        c.start(*range(4))
    if c.ready(90, must=False) and c.must("cat", "index") == sorted_lines(keys):
        return False, "the moved cluster serves"
    c.attempt("cluster", "status", show=True)
    c.show_events(0, "etcd_", 4)
    return True, f"all nodes run, but after 90 s: {c.attempt('cat', 'index')[2].strip()[:150]}"
