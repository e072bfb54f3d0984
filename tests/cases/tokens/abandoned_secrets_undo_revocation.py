"""Four machines are rolled back whole, and a token is revoked. Then one returns to a later snapshot, which
has more changes of the secrets than the cluster has made since. In the control it only restarts.

The token stays revoked. Commands name the two sides, and `cluster recover` joins them."""

import time

from cases.rig.basics import shell, until
from cases.rig.hosts import HostCluster

ALL = range(4)


def show(control):
    c = HostCluster(len(ALL))

    def while_stopped(machines, command):
        c.stop(*machines)
        shell(command)
        c.start(*machines)

    token = c.must("token", "create", "--allow", "read", "--name", "stolen").decode().strip()
    everything = " ".join([c.data, *map(c.etc, ALL)])
    last = f"{c.data}/n3 {c.etc(3)}"
    while_stopped(ALL, f"tar -SPcf early.tar --exclude 'etcd-m*' {everything}")
    c.ready()
    for number in range(3):
        c.must("token", "create", "--allow", "read", "--name", f"abandoned{number}", at=c.etc(0))
    while_stopped(ALL, f"tar -SPcf late.tar {last} && rm -rf {everything} && tar -Pxf early.tar")
    c.ready()
    c.must("token", "revoke", "stolen")
    while_stopped([3], "true" if control else f"rm -rf {last} && tar -Pxf late.tar")
    time.sleep(6)
    if 200 in (statuses := c.http_statuses(token)).values() or control:
        return 200 in statuses.values(), f"the revoked token gets {statuses}"

    c.must("submit", "t", stdin=b"a\n")
    status, _, said = c.attempt("token", "create", "--allow", "read", show=True)
    if status == 0 or "n3 and n0,n1,n2" not in said:
        return True, f"a change exits {status}: {said}"
    c.stop(3)
    c.must("cluster", "recover", "--without", "n3", "--accept-loss")
    c.start(3)
    until(lambda: set(c.http_statuses(c.token).values()) == {200}, "n3 to serve again", 60)
    statuses = c.http_statuses(token)
    return set(statuses.values()) != {401}, f"after `recover` the revoked token gets {statuses}"
