"""A whole cluster is restored from a backup that was taken while it ran: each catalog/ a moment before its
data/."""

import shutil
import time

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import sorted_lines, url_lines


def show(control):
    c = HostCluster(5)
    keys = url_lines("a", 200000)
    c.put("index", keys, "--mirror", "before-commit")
    time.sleep(2)
    shutil.copytree(
        c.data, ROOT + "/backup", ignore=shutil.ignore_patterns("scratch", "data", "*.tmp", "*.draft")
    )
    if not control:
        c.put("later", keys, "--mirror", "before-commit")  # a job runs while the backup is under way
    time.sleep(2)
    for i in range(5):
        shutil.copytree(f"{c.data}/n{i}/data", f"{ROOT}/backup/n{i}/data")
    c.stop(*range(5), kill=True)
    shutil.rmtree(c.data)
    shutil.copytree(ROOT + "/backup", c.data)
    c.start(*range(5))
    c.ready()
    c.attempt("ls", show=True)
    if c.must("cat", "index") != sorted_lines(keys):
        raise RuntimeError("the restored table is not whole")
    name = max(c.status()["nodes"], key=lambda node: node["files"])["name"]
    code, _, err = c.attempt("cluster", "drain", name, "--retire", timeout=90, show=True)
    c.attempt("ls", show=True)
    if code is not None:
        return False, f"the drain ended with {code}"
    return (
        True,
        f"all tables are mirrored elsewhere, but after 90 s the drain still waits: {err.splitlines()[-1]!r}",
    )
