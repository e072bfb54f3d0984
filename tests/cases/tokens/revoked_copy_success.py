"""Commands are run from a copy of the cluster folder that missed a rotation. Every node is up and refuses
it."""

import shutil

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(4)
    c.must("cluster", "drain", "n3", "--retire")
    other = c.client("second-operator")
    c.must("cluster", "rotate")
    if control:
        shutil.copytree(c.admin, other, dirs_exist_ok=True)
    c.must("cluster", "rotate", "--finish")
    untrue = []
    if c.attempt("cluster", "sync", at=other, show=True)[0] == 0 and c.attempt("ls", at=other)[0] != 0:
        untrue.append("sync")
    if (
        c.attempt("cluster", "drain", "n3", "--undo", at=other, show=True)[0] == 0
        and c.config(c.etc(0))["nodes"][3]["retired"]
    ):
        untrue.append("drain --undo")
    c.attempt("cluster", "add", c.host(4), "--authority-key", c.admin + ".ca-key.pem", at=other, show=True)
    if len(c.config(other)["nodes"]) == 5 and len(c.config(c.etc(0))["nodes"]) == 4:
        untrue.append("add")
    return (
        bool(untrue),
        f"exit 0 although every node refused the secret and nothing changed: {untrue}"
        if untrue
        else "no untrue success",
    )
