"""A drain hands an etcd member to a host that has no etcd installed. It is interrupted, and run again."""

import time

from cases.rig.basics import ROOT
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines


def show(control):
    c = HostCluster(7, start=False)
    members = [int(member["machine"][1:]) for member in c.config()["etcd"]]
    c.start(*members)
    c.start(
        *range(7), env={} if control else {"PATH": ROOT}
    )  # docs/install.md: only members' hosts need etcd
    c.ready()
    c.put("index", url_lines("a", 1000), "--mirror", "before-commit")
    old = f"n{members[0]}"
    c.attempt("cluster", "drain", old, "--retire", timeout=45, show=True)  # left alone, it fails after 120 s
    if f"m{members[0]}" in [member["machine"] for member in c.config()["etcd"]]:
        return False, "the member has not been moved"
    codes = [
        c.attempt("cluster", *words, timeout=130, show=True)[0]
        for words in (("drain", old, "--retire"), ("replace", old))
    ]
    if 0 not in codes:
        return False, "neither command claims success"
    c.stop(members[0])
    time.sleep(10)
    down = [member["machine"] for member in c.status()["etcd"] if member["state"] != "up"]
    if not down:
        return False, "etcd has three members"
    c.stop(members[1], kill=True)
    time.sleep(10)
    code = c.attempt("cat", "index", show=True)[0]
    return (
        True,
        f"drain and replace exited {codes}, but the member of "
        f"{down} never ran; with one machine off, cat exits {code}",
    )
