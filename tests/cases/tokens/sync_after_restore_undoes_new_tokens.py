"""The hosts' cluster folders are read-only. Tokens change after a backup of the whole cluster, which is then
restored, so that all created tokens are ended, as the manual says. The operator creates one anew, and later
runs `cluster sync` from the same folder. The new token must stay valid. The control syncs first."""

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control):
    c = HostCluster(len(ALL), start=False)
    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")

    def while_stopped(command):
        c.stop(*ALL)
        shell(command)
        c.start(*ALL)
        c.ready()

    def create(name):
        return c.must("token", "create", "--allow", "read", "--name", name, show=True).decode().strip()

    while_stopped("true")
    old = create("portal")
    while_stopped(f"tar -C {c.data} -cf nodes.tar n0 n1 n2")
    for name in "a", "b", "c":
        create(name)
    while_stopped(f"rm -rf {c.data}/n? {c.data}/etcd-* && tar -C {c.data} -xf nodes.tar")
    assert set(c.http_statuses(old).values()) == {401}

    if control:
        c.must("cluster", "sync")
    new = create("portal-2")
    assert set(c.http_statuses(new).values()) == {200}
    c.must("cluster", "sync", show=True)
    is_lost = wait(lambda: 401 in c.http_statuses(new).values(), 3)
    return is_lost, f"the new token gets {c.http_statuses(new)}, and the ended one {c.http_statuses(old)}"
