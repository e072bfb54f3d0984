"""The hosts' cluster folders are read-only, as docs/cluster.md allows. The cluster is stopped, each data
folder is moved to a new disk at the same path, and all start again. Nothing is restored, and nothing goes
back in time, so a created token must stay valid. In the control the folders stay where they are."""

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control):
    c = HostCluster(len(ALL), start=False)
    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
    c.start(*ALL)
    c.ready()
    token = c.must("token", "create", "--allow", "read", "--name", "portal").decode().strip()
    c.stop(*ALL)
    if not control:
        shell(f"cp -a {c.data} {c.data}.new && rm -r {c.data} && mv {c.data}.new {c.data}")
    c.start(*ALL)
    c.ready()
    c.attempt("cluster", "status", show=True)
    c.attempt("cluster", "sync", show=True)  # the operator's folder has the list
    c.attempt("token", "list", show=True)
    is_known = wait(lambda: set(c.http_statuses(token).values()) == {200}, 25)
    return not is_known, f"the token gets {c.http_statuses(token)}"
