"""The hosts' cluster folders are read-only. A token is revoked over HTTP after a whole-cluster backup, which
is then restored, so it is in doubt. The operator leaves it so, and creates another. The manual says that from
then on only `sync --revive-tokens` revives the old ones. Later that other token is revoked too, and a plain
`cluster sync` follows, as before any edit. In the control the other token stays.

In the variant it stays too, but was created over HTTP, and the operator does what `rotate` asks for."""

import json

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control, rotates=False):
    c = HostCluster(len(ALL), start=False)
    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")

    def restart(between):
        c.stop(*ALL)
        shell(between)
        c.start(*ALL)
        c.ready()

    restart("true")
    leaked = c.must("token", "create", "--allow", "write", "--name", "leaked").decode().strip()
    restart(f"tar -SPcf backup.tar {c.data}/n?")
    assert c.request(0, "DELETE", "/v1/tokens/leaked")[0] == 200
    restart(f"rm -r {c.data}/* && tar -Pxf backup.tar")

    def statuses():
        return set(c.http_statuses(leaked).values())

    assert c.request(0, "POST", "/v1/tokens", json.dumps({"name": "new", "allow": "read"}))[0] == 201
    c.attempt("cluster", "sync", show=True)
    assert statuses() == {401}
    if rotates:
        assert "leaked" not in c.attempt("cluster", "rotate", show=True)[2]
        c.attempt("cluster", "sync", "--authority-key", c.admin + ".ca-key.pem", show=True)
        c.must("cluster", "rotate")
        c.must("cluster", "rotate", "--finish")
    else:
        if not control:
            c.must("token", "revoke", "new")
        c.attempt("cluster", "sync", show=True)
    return wait(lambda: 200 in statuses(), 3), f"the revoked token gets {statuses()}"
