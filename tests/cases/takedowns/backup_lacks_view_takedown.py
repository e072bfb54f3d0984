"""A host is taken down on a view. Its tables are backed up, and restored under names that never had a
takedown, as on a new cluster. A view of those must hide the host. In the control, the takedown is added to
each table."""

import os

from cases.rig.basics import ROOT
from cases.rig.local import LocalCluster

TABLES = ("nightly", "live")


def show(control):
    os.mkdir("out")
    c = LocalCluster(3, outputs=[ROOT + "/out"])
    c.must("submit", "nightly", stdin=b"org,public)/\norg,secret)/a\n")
    c.must("append", "live", stdin=b"org,secret)/b\n")
    c.must("view", "create", "all", *TABLES)
    for name in TABLES if control else ("all",):
        c.must("takedown", "add", name, "--prefix", "org,secret)")
    for table in TABLES:
        c.must("backup", table, f"{ROOT}/out/{table}")
        c.must("restore", f"new-{table}", f"{ROOT}/out/{table}")
    c.must("view", "create", "new-all", "new-nightly", "new-live")
    return c.keys("new-all") != [b"org,public)/"], f"the new view has {c.keys('new-all')}"
