"""As `new-disks-end-created-tokens`, but before the operator vouches for the old tokens, one is revoked and
a new one is created. The other must not be lost by that, and must not return unless that is asked for. In the
control the operator vouches first."""

from cases.rig.basics import shell, wait
from cases.rig.hosts import HostCluster

ALL = range(3)


def show(control):
    c = HostCluster(len(ALL), start=False)
    for folder in map(c.etc, ALL):
        shell(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
    c.start(*ALL)
    c.ready()

    def create(name):
        return c.must("token", "create", "--allow", "read", "--name", name).decode().strip()

    def statuses():
        return {name: set(c.http_statuses(token).values()) for name, token in tokens.items()}

    tokens = {name: create(name) for name in ("kept", "revoked")}
    c.stop(*ALL)
    shell(f"cp -a {c.data} {c.data}.new && rm -r {c.data} && mv {c.data}.new {c.data}")
    c.start(*ALL)
    c.ready()
    if control:
        c.must("cluster", "sync")
    tokens["new"] = create("new")
    c.attempt("token", "revoke", "revoked", show=True)
    said = c.attempt("cluster", "sync", show=True)[2]
    if not control and (statuses()["kept"] != {401} or "--revive-tokens" not in said):
        return True, f"a plain sync says {said!r}, and the tokens get {statuses()}"
    c.must("cluster", "sync", "--revive-tokens", "--authority-key", c.admin + ".ca-key.pem")
    is_right = wait(lambda: statuses() == {"kept": {200}, "revoked": {401}, "new": {200}}, 10)
    return not is_right, f"the tokens get {statuses()}"
