"""The disk of one host's cluster folder is full, so its node cannot store the cluster file that moves an
etcd member to it. In the control the disk has room.

The member runs there all the same, so the cluster outlasts the loss of another member's machine."""

import shutil

from cases.rig.basics import shell, wait
from cases.rig.disks import fill_up
from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(5, start=False)
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    heir = min(set(range(5)) - set(members))
    shell(f"mount -t tmpfs -o size=1M none {c.etc(heir)}")
    shutil.copytree(c.admin, c.etc(heir), dirs_exist_ok=True)
    c.start(*range(5))
    c.ready()
    if not control:
        fill_up(c.etc(heir))
    c.attempt("cluster", "replace", f"n{members[0]}", f"n{heir}", show=True)
    assert control or c.config(c.etc(heir))["etcd"] != c.config()["etcd"], "the file was stored"
    if not wait(lambda: [member["state"] for member in c.status()["etcd"]] == ["up"] * 3, 60):
        return True, f"the members are {c.status()['etcd']}"
    c.stop(members[1], kill=True)
    status, _, said = c.attempt("submit", "t", stdin=b"a\n")
    return status != 0, f"a commit then exits {status}: {said[-200:]}"
